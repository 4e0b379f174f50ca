package drive

import (
	"context"
	crand "crypto/rand"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"time"

	"baton/internal/base/mono"
	"baton/internal/base/udp"
	"baton/internal/gateway"
	"baton/internal/model/federation"
	"baton/internal/model/session"
	"baton/internal/network/gossip"
	"baton/internal/network/mesh"
	"baton/internal/operator/deploy"
	"baton/internal/verify/audit/record"
)

const (
	gatewayShard = "gateway.0"
	// slewBy is how much faster NTP can make a clock run: one part in this many.
	slewBy = 12
)

var gatewayActions = []string{record.Kill, record.Stop, record.Pause, record.Slew}

// GatewayFault is done to a gateway node for a time. The nodes run inside the recorder, since only there is the epoch of each packet seen.
type GatewayFault struct {
	Action  string // one of gatewayActions
	Replica int
	At, For time.Duration
}

// ParseGatewayFault reads ACTION:REPLICA:AT:FOR.
func ParseGatewayFault(text string) (GatewayFault, error) {
	parts := strings.Split(text, ":")
	if len(parts) != 4 || !slices.Contains(gatewayActions, parts[0]) {
		return GatewayFault{}, fmt.Errorf("%q is not one of %q, a replica and two durations, as in pause:0:20s:5s", text, gatewayActions)
	}
	replica, replicaErr := strconv.ParseUint(parts[1], 10, 8)
	at, atErr := time.ParseDuration(parts[2])
	length, lengthErr := time.ParseDuration(parts[3])
	return GatewayFault{parts[0], int(replica), at, length}, errors.Join(replicaErr, atErr, lengthErr)
}

type gatewayNode struct {
	*gateway.Gateway // nil while it is down
	config           mesh.Config
	socket           *udp.Conn
	way              detour
	files            *gossip.Follower // fetches each revision from the homes, as in `baton gateway`
	peer             *gossip.Peer
	state            *gossip.State // that it goes by
	boots            uint64
	withdrawn        []session.CoreID // the ground cores to whose pools it has no route
	fault            *GatewayFault    // in force
	struckAt         mono.Time        // when that began
	ahead            time.Duration    // what earlier slews have added to its clock
}

func (g *gatewayNode) suffers(action string) bool { return g.fault != nil && g.fault.Action == action }

func (g *gatewayNode) runs() bool { return g.Gateway != nil && !g.suffers(record.Pause) }

// hasRouteTo goes by the anchors in the node's own file, as `baton gateway` does.
func (g *gatewayNode) hasRouteTo(a session.Address) bool {
	return !slices.Contains(g.withdrawn, g.state.Topology.AnchorOf(a).Core())
}

// clock returns what the node's own clock reads.
func (g *gatewayNode) clock(now mono.Time) mono.Time {
	if g.suffers(record.Slew) {
		now = now.Add(now.Sub(g.struckAt) / slewBy)
	}
	return now.Add(g.ahead)
}

func (f *field) openGateways(ctx context.Context) error {
	first, err := f.topology.NodeNamed(gatewayShard + ".0")
	if err != nil {
		return err
	}
	for replica := range f.topology.Replicas(first.Shard()) {
		id := first.Shard().Node(replica)
		own, err := deploy.OpenStateless(f.Dir, "", func(*federation.Topology) (session.NodeID, error) { return id, nil })
		if err != nil {
			return err
		}
		g := &gatewayNode{config: mesh.Config{Credentials: own.Credentials, Rand: crand.Reader}, way: f.newDetour(replica)}
		host := gossip.Host{File: f.filePath(), DataDir: own.DataDir, Verify: own.Credentials.VerifyFile, Adopted: func() {}}
		g.files = gossip.NewFollower(host, own.State)
		go g.files.Run(ctx, func(gossip.Troubles) {})
		g.socket, err = udp.Listen(f.topology.Node(id).Address)
		if err != nil {
			return err
		}
		f.gateways = append(f.gateways, g)
		if err := f.boot(g); err != nil {
			return err
		}
	}
	for _, fault := range f.GatewayFaults {
		if fault.Replica >= len(f.gateways) {
			return fmt.Errorf("there is no node %s.%d to %s", gatewayShard, fault.Replica, fault.Action)
		}
	}
	return nil
}

func (f *field) boot(g *gatewayNode) (err error) {
	g.boots, g.state = g.boots+1, g.files.State()
	g.config.Topology = g.state.Topology
	g.Gateway, err = gateway.New(g.config, g.socket, func(_ mono.Time, carried session.Epoch, ip []byte) { f.take(0, g, carried, ip) })
	if err == nil {
		g.peer = g.Gossip(*g.state, g.files.Fetched)
		g.SetLacks(nil) // it then reports its release too
	}
	return err
}

func (f *field) closeGateways() (err error) {
	for _, g := range f.gateways {
		err = errors.Join(err, g.socket.Close())
	}
	return err
}

// runGateways begins and ends the faults that are due, and gives each running node its datagrams.
func (f *field) runGateways() error {
	for replica, g := range f.gateways {
		var due *GatewayFault
		for i, fault := range f.GatewayFaults {
			if fault.Replica == replica && fault.At <= f.elapsed() && f.elapsed() < fault.At+fault.For {
				due = &f.GatewayFaults[i]
			}
		}
		if due != g.fault {
			if err := f.mend(g); err != nil {
				return err
			}
			f.strike(g, due)
		}
		if g.suffers(record.Stop) && g.Gateway != nil && g.Drain(g.clock(f.now)) && g.Saved() {
			g.Gateway = nil
		}
		if g.suffers(record.Pause) {
			continue
		}
		datagrams := g.socket.Read(0, 0)
		f.now = mono.Now()
		for _, d := range g.way.pass(f.now, datagrams) {
			if g.Gateway != nil {
				g.Receive(g.clock(f.now), d)
			}
		}
	}
	return nil
}

func (f *field) strike(g *gatewayNode, fault *GatewayFault) {
	g.fault, g.struckAt = fault, f.now
	if g.suffers(record.Kill) {
		g.Gateway = nil
	}
}

// mend ends a node's fault. One that was told to stop, and has not by now, is replaced all the same, and that excuses nothing.
func (f *field) mend(g *gatewayNode) error {
	if g.fault == nil {
		return nil
	}
	unfinished := g.suffers(record.Stop) && g.Gateway != nil
	f.note(0, record.Event{Kind: record.Gateway, Since: g.struckAt.Sub(f.start), Node: g.config.Credentials.Node, Text: g.fault.Action, Abrupt: unfinished})
	g.ahead = g.clock(f.now).Sub(f.now)
	if g.suffers(record.Kill) || g.suffers(record.Stop) {
		return f.boot(g)
	}
	return nil
}

func (f *field) flushGateways() {
	for _, g := range f.gateways {
		if g.runs() {
			if s := g.files.State(); s != g.state {
				g.state = s
				g.SetTopology(s.Topology)
				g.peer.SetState(*s)
			}
			g.Flush(g.clock(f.now))
			g.socket.Flush()
			if g.withdrawn = nil; g.HasPeers() {
				g.withdrawn, _ = g.CutOffFrom(g.clock(f.now))
			}
		}
	}
}

// route is the data network. It shares the addresses among the gateway nodes that run, and have not withdrawn their route to them.
func (f *field) route(packet session.Packet) {
	for i := range f.gateways {
		g := f.gateways[(int(packet.Destination())/7+i)%len(f.gateways)]
		if (g.fault == nil || g.suffers(record.Slew)) && g.hasRouteTo(packet.Destination()) {
			g.SendPacket(g.clock(f.now), packet)
			return
		}
	}
}
