package egress

import (
	"errors"
	"iter"
	"math"

	"github.com/google/nftables"
	"github.com/google/nftables/expr"
	"golang.org/x/sys/unix"
)

// trap is the gateway's own table of nftables. It changes the way of no phone's packet. As nft would list it:
//
//	chain leaving { hook postrouting, after all others
//		iif baton-gw ip frag-off & 0x8000 != 0 log group PROBES drop
//		iif baton-gw limit rate 40/second log group TRAFFIC }
//	chain arriving { hook input, after all others
//		iif baton-gw ip frag-off & 0x8000 != 0 log group PROBES drop }
//
// It drops a probe just before connection tracking would confirm it, so a probe leaves no connection behind.
type trap struct {
	rules           *nftables.Conn
	table           *nftables.Table
	link            uint32
	probes, traffic *socket
	groups          [2]uint16 // that they listen to
}

// sighting is a packet that has come to the trap.
type sighting struct {
	link   uint32 // that it is to leave by, or zero if it is for the machine
	packet []byte // its beginning, with at least an IP header
}

const (
	// trafficPerS is how many of the phones' own packets are reported as they leave: several between two looks.
	trafficPerS = 40
	// firstGroup is far above the numbers that people give to log groups.
	firstGroup = 0xba00

	// From linux/netfilter/nfnetlink_log.h.
	logConfig, logCommand, logMode, logBind, logCopyPacket = unix.NFNL_SUBSYS_ULOG<<8 | 1, 1, 2, 1, 2
	logOutLink, logPacket, logHeaderBytes                  = 5, 9, 4
)

// openTrap must be called inside the interface's namespace.
func openTrap(name string, link uint32) (t *trap, err error) {
	t = &trap{table: &nftables.Table{Family: nftables.TableFamilyIPv4, Name: name + "-probes"}, link: link}
	t.probes, t.groups[0], err = listen()
	if err == nil {
		t.traffic, t.groups[1], err = listen()
	}
	if err == nil {
		t.rules, err = nftables.New(nftables.AsLasting())
	}
	if err == nil {
		err = t.set()
	}
	if err != nil {
		return nil, errors.Join(err, t.probes.close(), t.traffic.close())
	}
	return t, nil
}

// listen opens a socket for a log group that nobody else has.
func listen() (s *socket, group uint16, err error) {
	s, err = openSocket(unix.NETLINK_NETFILTER)
	if err != nil {
		return nil, 0, err
	}
	for group = firstGroup; group < firstGroup+256; group++ {
		s.begin(logConfig, unix.NLM_F_ACK, unix.AF_INET, unix.NFNETLINK_V0, byte(group>>8), byte(group))
		s.attribute(logCommand, logBind)
		s.attribute(logMode, 0, 0, 0, maxProbeBytes, logCopyPacket, 0)
		_, err = s.exchange()
		if err == nil {
			return s, group, nil
		}
	}
	return nil, 0, errors.Join(err, s.close())
}

// set makes the table, in place of one that an earlier process has left.
func (t *trap) set() error {
	t.rules.DelTable(t.rules.AddTable(t.table))
	t.rules.AddTable(t.table)
	chain := func(name string, hook *nftables.ChainHook) *nftables.Chain {
		return t.rules.AddChain(&nftables.Chain{Name: name, Table: t.table, Type: nftables.ChainTypeFilter, Hooknum: hook, Priority: nftables.ChainPriorityRef(math.MaxInt32 - 1)})
	}
	rule := func(in *nftables.Chain, rest ...expr.Any) {
		fromPhones := []expr.Any{&expr.Meta{Key: expr.MetaKeyIIF, Register: 1}, &expr.Cmp{Register: 1, Data: native.AppendUint32(nil, t.link)}}
		t.rules.AddRule(&nftables.Rule{Table: t.table, Chain: in, Exprs: append(fromPhones, rest...)})
	}
	report := func(group uint16) *expr.Log {
		return &expr.Log{Key: 1<<unix.NFTA_LOG_GROUP | 1<<unix.NFTA_LOG_QTHRESHOLD, Group: group, QThreshold: 1}
	}
	leaving := chain("leaving", nftables.ChainHookPostrouting)
	for _, c := range []*nftables.Chain{leaving, chain("arriving", nftables.ChainHookInput)} {
		rule(c,
			&expr.Payload{DestRegister: 1, Base: expr.PayloadBaseNetworkHeader, Offset: fragmentAt, Len: 2},
			&expr.Bitwise{SourceRegister: 1, DestRegister: 1, Len: 2, Mask: []byte{probeBit, 0}, Xor: []byte{0, 0}},
			&expr.Cmp{Op: expr.CmpOpNeq, Register: 1, Data: []byte{0, 0}},
			report(t.groups[0]), &expr.Verdict{Kind: expr.VerdictDrop})
	}
	rule(leaving, &expr.Limit{Type: expr.LimitTypePkts, Rate: trafficPerS, Unit: expr.LimitTimeSecond, Burst: 5}, report(t.groups[1]))
	return t.rules.Flush()
}

// mend sets the table again if it has gone, as it does whenever the machine's firewall is loaded. It reports whether it was whole.
func (t *trap) mend() (whole bool, err error) {
	rules, err := t.rules.GetRules(t.table, &nftables.Chain{Name: "leaving"})
	if err == nil && len(rules) > 0 {
		return true, nil
	}
	return false, t.set()
}

func (t *trap) close() error {
	t.rules.DelTable(t.rules.AddTable(t.table))
	return errors.Join(t.rules.Flush(), t.rules.CloseLasting(), t.probes.close(), t.traffic.close())
}

// sightings reads the reports that wait at a socket. Each is valid until the next.
func sightings(s *socket) iter.Seq[sighting] {
	return func(yield func(sighting) bool) {
		for {
			reports, err := s.receive()
			if err != nil && !errors.Is(err, unix.ENOBUFS) { // that says only that some were lost
				return
			}
			for _, r := range reports {
				attributes := r.Data[min(logHeaderBytes, len(r.Data)):]
				seen := sighting{packet: find(attributes, logPacket)}
				if link := find(attributes, logOutLink); link != nil {
					seen.link = be.Uint32(link)
				}
				if len(seen.packet) >= ipHeaderBytes && !yield(seen) {
					return
				}
			}
		}
	}
}
