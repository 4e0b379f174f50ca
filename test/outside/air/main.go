// Air plays standard gNBs and UEs, and their far ends, for record.py.
//
//	air FEDERATION_FILE PARTNERS_FILE RECORD_DIR
//
// Each line on stdin is a command, and is answered with a line of JSON. File descriptors 3 and 4 are the sockets of a host
// in the data network and of the emergency centre. 5 and 6 are the interfaces behind which the even and the odd UEs run SIPp.
package main

import (
	"bufio"
	"context"
	"crypto/rand"
	"encoding/json"
	"fmt"
	"net"
	"net/netip"
	"os"
	"time"

	"baton/internal/edge/sctp"
	"baton/internal/model/federation"
	"baton/internal/model/session"
	"baton/internal/operator/api/model"
	"baton/internal/protocol/aka"
	"baton/internal/texts/text"
	"baton/internal/verify/nr"
)

type command struct {
	Op, IMSI, K, OPc, To, Text        string
	UE, GNB, Cell, Ms                 int
	Flow, Size, Count, Peer           int // Peer is a UE's number, or -1 for a far end
	Voice, Centre, IMS, Roams, Report bool
}

type air struct {
	*record
	loop              *nr.Loop
	topology, partner *federation.Topology
	network           *nr.Network
	gnbs              map[int]*nr.GNB
	ues               map[int]*nr.UE
	arrived           map[int]time.Time
	packetPath
}

type link struct{ *net.UDPConn }

func (link) N2(uint16, []byte) {}

func (l link) N3(to netip.Addr, b []byte) {
	_, _ = l.WriteToUDPAddrPort(b, netip.AddrPortFrom(to, federation.GTPPort)) // it may be lost
}

func check(err error) {
	if err != nil {
		panic(err)
	}
}

func must[T any](value T, err error) T {
	check(err)
	return value
}

func main() {
	t := must(federation.Load(os.Args[1]))
	a := &air{record: newRecord(os.Args[3]), loop: nr.NewLoop(), topology: t, partner: must(federation.Load(os.Args[2])), gnbs: map[int]*nr.GNB{}, ues: map[int]*nr.UE{}, arrived: map[int]time.Time{}}
	a.network = &nr.Network{
		MCC: t.MCC, MNC: t.MNC, Access: t.AccessOrDefault(), HomeKey: t.HomeKey, Clock: a.loop, Rand: rand.Reader,
		Radio: 4 * time.Millisecond, Retune: 20 * time.Millisecond,
		Fault: func(err error) { a.note("nonstandard", fields{"what": err.Error()}) },
	}
	a.loop.Do(func() {
		a.openFarEnds()
		a.watchForStalls(now())
		for _, id := range t.Edges() {
			a.startGNBs(id)
		}
	})
	for in := bufio.NewScanner(os.Stdin); in.Scan(); {
		var c command
		check(json.Unmarshal(in.Bytes(), &c))
		var answer []byte
		a.loop.Do(func() { answer = must(json.Marshal(a.do(c))) })
		fmt.Printf("%s\n", answer)
	}
}

func (a *air) watchForStalls(last float64) {
	at := now()
	if at-last > .06 {
		a.note("stall", fields{"t0": last})
	}
	a.loop.After(10*time.Millisecond, func() { a.watchForStalls(at) })
}

func (a *air) startGNBs(id session.NodeID) {
	e := a.topology.EdgeOf(id)
	for _, listed := range e.GNBs {
		n3 := must(net.ListenUDP("udp4", net.UDPAddrFromAddrPort(listed.Tunnel())))
		check(n3.SetReadBuffer(8 << 20))
		g := a.network.NewGNB(listed.ID, listed.Address, link{n3})
		g.Forwards, g.Retains = true, true
		g.OnAssociationLost = func() { a.note("association-lost", fields{"gnb": g.ID}) }
		a.gnbs[int(listed.ID)] = g
		go g.Connect(context.Background(), listed.Address, sctp.Address{AddrPort: e.N2, UDPPort: e.SCTPOverUDP}, a.loop.Post)
		go a.readN3(g, n3)
	}
}

func (a *air) newUE(c command) {
	issuer := a.topology
	if c.Roams {
		issuer = a.partner
	}
	u := a.network.NewUE(session.IMSI{}, aka.Keys{})
	if c.IMSI != "" {
		sim := must(model.NamedSIM{IMSI: c.IMSI, SIM: model.SIM{K: c.K, OPc: c.OPc}}.Parse(issuer))
		u.IMSI, u.Keys = sim.IMSI, aka.Keys{K: sim.K, OPc: sim.OPc}
	}
	if c.Roams {
		u.Issuer = &nr.Network{MCC: issuer.MCC, MNC: issuer.MNC, HomeKey: issuer.HomeKey}
	}
	u.Patch, u.WantsIMS = session.Cell(c.Cell), c.IMS
	u.OnPacket = func(p []byte) { a.atUE(c.UE, p) }
	u.OnEvent = func(e nr.Event) {
		names := []string{"session", "denied", "rejected", "dismissed", "accepted", "paged", "commanded", "handed-over"}
		a.note(names[e], stateOf(c.UE, u))
		if e == nr.HandedOver {
			a.arrived[c.UE] = time.Now()
		}
	}
	u.OnLetter = func(l *text.Letter) {
		if l.Outcome != 0 {
			a.note("report", fields{"ue": c.UE, "text": l.Label, "outcome": l.Outcome.String()})
		} else {
			a.note("letter", fields{"ue": c.UE, "from": l.From, "text": l.Body})
		}
	}
	u.OnSent = func(label string, cause uint8) { a.note("sent", fields{"ue": c.UE, "text": label, "cause": cause}) }
	a.ues[c.UE] = u
	u.Camp(a.gnbs[c.GNB])
}

// hasSettled keeps a gNB from asking for a UE's handover or release before it has told its edge of the UE's arrival.
func (a *air) hasSettled(ue int) bool { return time.Since(a.arrived[ue]) > 20*time.Millisecond }

func (a *air) mayLeave(c command) bool {
	return a.ues[c.UE].Cell() != a.gnbs[c.GNB] && a.hasSettled(c.UE)
}

func stateOf(number int, u *nr.UE) fields {
	return fields{
		"ue": number, "gnb": u.Cell().ID, "address": u.Address, "ims": u.IMS.Address, "tmsi": u.TMSI(), "mm": u.MMCause, "sm": u.SMCause,
		"serving": u.Serving(), "connected": u.Connected(), "registered": u.Registered(), "settled": u.Settled(), "unsent": u.UnsentSMS(),
	}
}

func (a *air) do(c command) any {
	u, g, wait := a.ues[c.UE], a.gnbs[c.GNB], time.Duration(c.Ms)*time.Millisecond
	switch c.Op {
	case "new":
		a.newUE(c)
	case "on":
		u.SwitchOn(u.Cell())
	case "off":
		u.Deregister(false)
	case "dies":
		u.LosePower()
	case "camp":
		u.Camp(g)
	case "idle":
		if !a.hasSettled(c.UE) {
			return false
		}
		u.Cell().Release(u)
	case "n2":
		u.Lingers = nil
		if wait > 0 {
			u.Lingers = func() time.Duration { return wait }
		}
		return a.mayLeave(c) && u.Cell().HandOver(u, g, nr.Completes)
	case "xn":
		return a.mayLeave(c) && u.Cell().HandOverXn(u, g)
	case "dial-emergency":
		u.DialEmergency(u.Cell())
	case "end-emergency":
		u.EndEmergency()
	case "text":
		u.SendText(text.Address(c.To), c.Text, c.Text, text.Terms{WantsReport: c.Report})
	case "up", "down":
		a.play(c, u)
	case "ready":
		return g.Ready
	case "heard":
		return a.heard[c.Flow]
	case "bind-dialler":
		a.byIMSAddress[u.IMS.Address] = c.UE
	case "state":
		return stateOf(c.UE, u)
	case "flush":
		a.flush()
	default:
		panic("no such command: " + c.Op)
	}
	return true
}
