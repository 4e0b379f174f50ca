package drive

import (
	crand "crypto/rand"
	"errors"
	"fmt"
	"strconv"
	"strings"
	"time"

	"baton/internal/base/udp"
	"baton/internal/dataplane/gateway"
	"baton/internal/network/mesh"
	"baton/internal/operator/deploy"
	"baton/internal/verify/audit/record"
)

const gatewayShard = "gateway.0"

// GatewayFault stops a gateway node for a time. The nodes run inside the recorder, since only there
// is the epoch of each packet seen. One that is killed forgets everything; one that is paused leaves its socket unread.
type GatewayFault struct {
	Action  string // record.Kill or record.Pause
	Replica int
	At, For time.Duration
}

// ParseGatewayFault reads ACTION:REPLICA:AT:FOR.
func ParseGatewayFault(text string) (GatewayFault, error) {
	parts := strings.Split(text, ":")
	if len(parts) != 4 || parts[0] != record.Kill && parts[0] != record.Pause {
		return GatewayFault{}, fmt.Errorf("%q is not kill or pause, a replica and two durations, as in pause:0:20s:5s", text)
	}
	replica, replicaErr := strconv.ParseUint(parts[1], 10, 8)
	at, atErr := time.ParseDuration(parts[2])
	length, lengthErr := time.ParseDuration(parts[3])
	return GatewayFault{parts[0], int(replica), at, length}, errors.Join(replicaErr, atErr, lengthErr)
}

type gatewayNode struct {
	*gateway.Gateway
	config mesh.Config
	socket *udp.Conn
	fault  *GatewayFault // in force
}

func (f *field) openGateways() error {
	first, err := f.topology.NodeNamed(gatewayShard + ".0")
	if err != nil {
		return err
	}
	for replica := range f.topology.Replicas(first.Shard()) {
		credentials, err := deploy.Credentials(f.Dir, fmt.Sprintf("%s.%d", gatewayShard, replica))
		if err != nil {
			return err
		}
		g := &gatewayNode{config: mesh.Config{Topology: f.topology, Credentials: credentials, Rand: crand.Reader}}
		g.socket, err = udp.Listen(f.topology.Node(credentials.Node).Address)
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
	g.Gateway, err = gateway.New(g.config, g.socket, f.atFarEnd)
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
		ended := g.fault
		g.fault = nil
		for i, fault := range f.GatewayFaults {
			if fault.Replica == replica && fault.At <= f.elapsed() && f.elapsed() < fault.At+fault.For {
				g.fault = &f.GatewayFaults[i]
			}
		}
		if ended != nil && ended != g.fault {
			f.note(0, record.Event{Kind: record.Gateway, Since: ended.At, Core: g.config.Credentials.Node.Core(), Text: ended.Action})
			if ended.Action == record.Kill {
				if err := f.boot(g); err != nil {
					return err
				}
			}
		}
		switch {
		case g.fault == nil:
			for _, d := range g.socket.Read(0, 0) {
				g.Receive(f.now, d)
			}
		case g.fault.Action == record.Kill:
			g.socket.Read(0, 0)
		}
	}
	return nil
}

func (f *field) flushGateways() {
	for _, g := range f.gateways {
		if g.fault == nil {
			g.Flush(f.now)
			g.socket.Flush()
		}
	}
}

// route is the data network. It gives a packet to the first gateway node that runs.
func (f *field) route(packet []byte) {
	for _, g := range f.gateways {
		if g.fault == nil {
			g.SendPacket(f.now, packet)
			return
		}
	}
}
