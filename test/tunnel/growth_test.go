package tunnel

import (
	"fmt"
	"net/netip"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"baton/internal/model/federation"
	"baton/internal/model/session"
	"baton/internal/operator/deploy"
)

// applyEdit runs `baton apply` on an edited copy of the federation file.
func (n *network) applyEdit(edit func(*federation.File)) string {
	t, err := deploy.Load(filepath.Join(n.dir, "federation"))
	if err != nil {
		n.t.Fatal(err)
	}
	wish := t.Clone()
	edit(&wish)
	if err := wish.Save(filepath.Join(n.dir, "next.yaml")); err != nil {
		n.t.Fatal(err)
	}
	return n.operate("apply", "next.yaml")
}

// shardOnPort returns a shard of one node. The network's host is its own, so any port is free.
func shardOnPort(port uint16) federation.Shard {
	address := netip.AddrPortFrom(netip.MustParseAddr("127.0.0.1"), port)
	return federation.Shard{Nodes: []federation.Node{{Address: address, API: address.String()}}}
}

func TestAPhoneGetsAnAddressOfANewPoolAtANewAnchor(t *testing.T) {
	const second = "001010000000777"
	n := newNetwork(t).connect()
	call := n.handset.start("ping", "-Q", "0xb8", "-i", fmt.Sprint(frameEvery.Seconds()), farEnd)
	call.says("bytes from", 1)

	n.applyEdit(func(f *federation.File) {
		f.Cores[2].Shards = append(f.Cores[2].Shards, shardOnPort(30001))
		f.Cores = append(f.Cores, federation.Core{
			ID: session.CoreID(len(f.Cores) + 1), Name: "ground-2", Kind: federation.Ground,
			Pool: federation.Pool{First: netip.MustParseAddr("10.200.0.1"), Size: 254}, Shards: []federation.Shard{shardOnPort(30002)},
		})
	})
	n.move("plane-2")

	n.write("second.csv", strings.NewReplacer(imsi, second, "opc\n", "opc,anchor\n", "af\n", "af,ground-2\n").Replace(sims))
	n.operate("subscriber", "import", "second.csv")
	other := newHost(t, n.dir)
	phone := n.core.start(n.baton, "phone", "second.csv", "--netns", other.name, "--at", "plane-2")
	phone.says("address 10.200.0.1 ", 1)
	other.run("ping", "-c", "3", "-i", "0.2", "-w", "20", farEnd)
	n.internet.run("ping", "-c", "1", "-w", "20", "10.200.0.1")
	n.handset.run("ping", "-c", "1", "-w", "20", "10.200.0.1")

	if longest, _ := longestLoss(t, call.interrupt()); longest >= dropsAfter {
		t.Errorf("the first phone's call was silent for %v", longest)
	}
	sent, received := stop(phone)
	var billed []int64
	eventually(t, func() bool {
		billed = numbers(t, `uplink bytes\s+([\d,]+)\s+downlink bytes\s+([\d,]+)`, n.operate("billing", "show", second))
		return billed[0] >= 5*84 && billed[0] <= sent && billed[1] == received
	}, func() string {
		return fmt.Sprintf("it sent %d and received %d, and is billed %v", sent, received, billed)
	})
}

func TestACallOutlivesTheMoveOfItsAnchorToANewCore(t *testing.T) {
	n := newNetwork(t).connect()
	call := n.handset.start("ping", "-Q", "0xb8", "-i", fmt.Sprint(frameEvery.Seconds()), farEnd)
	call.says("bytes from", 1)

	anchor := federation.Shard{Nodes: slices.Concat(shardOnPort(30002).Nodes, shardOnPort(30003).Nodes, shardOnPort(30004).Nodes)}
	n.applyEdit(func(f *federation.File) {
		f.Cores[0].AddressesAt = []string{"ground-2"}
		f.Cores[1].Shards[0].Retire = true
		f.Cores[1].Shards = append(f.Cores[1].Shards, shardOnPort(30001))
		f.Cores = append(f.Cores, federation.Core{
			ID: session.CoreID(len(f.Cores) + 1), Name: "ground-2", Kind: federation.Ground,
			Pool: federation.Pool{First: netip.MustParseAddr("10.200.0.1"), Size: 254}, Shards: []federation.Shard{anchor},
		})
	})
	n.operate("down", "ground-1") // no node that the call began on is left
	n.internet.run("ping", "-c", "3", "-i", "0.2", "-w", "20", n.address)

	if longest, _ := longestLoss(t, call.interrupt()); longest >= dropsAfter {
		t.Errorf("the call was silent for %v", longest)
	}
}
