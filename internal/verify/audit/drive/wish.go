package drive

import (
	"fmt"
	"net/netip"
	"slices"
	"strconv"
	"strings"

	"baton/internal/model/federation"
	"baton/internal/model/session"
)

const (
	// A new node's port is newPorts above the first node's, plus 100 for each core's id, 10 for each shard, and its replica.
	newPorts = 1000
	// A new core's pool has newAddresses, from poolSpacing times its id above the first.
	newAddresses, poolSpacing = 30, 4096
)

// Wish writes a federation file with some changes, for `baton apply`. `audit wish --help` lists them.
func Wish(from, to string, changes []string) error {
	t, err := federation.Load(from)
	if err != nil {
		return err
	}
	file := t.Clone()
	for _, change := range changes {
		if err := edit(&file, change); err != nil {
			return fmt.Errorf("%s: %w", change, err)
		}
	}
	return file.Save(to)
}

func edit(file *federation.File, change string) error {
	verb, rest, _ := strings.Cut(change, ":")
	name, value, _ := strings.Cut(rest, ":")
	if verb == "add" {
		id := file.Cores[len(file.Cores)-1].ID + 1
		first := session.AddressOf(file.Cores[0].Pool.First) + session.Address(id)*poolSpacing
		core := federation.Core{ID: id, Name: name, Kind: federation.Ground, Pool: federation.Pool{First: first.Addr(), Size: newAddresses}}
		addShard(file, &core, 3)
		file.Cores = append(file.Cores, core)
		return nil
	}
	i := slices.IndexFunc(file.Cores, func(c federation.Core) bool { return c.Name == name })
	if i < 0 {
		return fmt.Errorf("there is no core %q", name)
	}
	switch core := &file.Cores[i]; verb {
	case "subscribers":
		core.SubscribersAt = strings.Split(value, ",")
	case "addresses":
		core.AddressesAt = strings.Split(value, ",")
	case "retire":
		core.Retire = true
	case "replicas":
		replicas, err := strconv.ParseUint(value, 10, 3)
		if err != nil {
			return err
		}
		for s := range core.Shards {
			core.Shards[s].Retire = true
		}
		addShard(file, core, int(replicas))
	default:
		return fmt.Errorf("%q is not add, subscribers, addresses, replicas or retire", verb)
	}
	return nil
}

func addShard(file *federation.File, core *federation.Core, replicas int) {
	first := file.Cores[0].Shards[0].Nodes[0].Address
	var shard federation.Shard
	for replica := range replicas {
		address := netip.AddrPortFrom(first.Addr(), first.Port()+uint16(newPorts+100*int(core.ID)+10*len(core.Shards)+replica))
		node := federation.Node{Address: address, API: address.String()}
		if core.Kind == federation.Ground {
			node.Site = fmt.Sprint("site-", 1+replica%3)
		}
		shard.Nodes = append(shard.Nodes, node)
	}
	core.Shards = append(core.Shards, shard)
}
