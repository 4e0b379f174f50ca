package udp

import (
	"time"

	"golang.org/x/sys/unix"
)

// Routers may fragment Baton's datagrams, so that a narrow path works even without ICMP. But some kernels give the datagrams
// of successive runs the same IP identifiers, and after a loss the receiver then joins the wrong fragments.
//
// So now and then one datagram of a run forbids fragmenting. If a router objects, the kernel learns the path's MTU and
// refuses runs for it, and sendSingly has the kernel fragment each datagram under an identifier of its own.

const (
	retestEvery = 10 * time.Second
	// Every path takes datagrams of leastMTU. Longer ones are tested in steps of sizeStep.
	leastMTU = 576
	sizeStep = 128
)

type pathTest struct {
	to   [4]byte
	size uint16
}

// testPaths sends the first datagram of each run that is due a test, and leaves the rest of the run queued.
func (c *Conn) testPaths() {
	t := c.out
	if t.tested == nil {
		t.tested = map[pathTest]bool{}
	}
	if c.in.readAt.Sub(t.testedAt) >= retestEvery {
		t.testedAt = c.in.readAt
		clear(t.tested)
	}
	for i := range t.count {
		r, m := &t.runs[i], &t.messages[i]
		test := pathTest{r.to.Addr, r.size / sizeStep}
		if r.datagrams == 1 || r.size < leastMTU || t.tested[test] || t.behindAnother(i) {
			continue
		}
		t.tested[test] = true
		c.setFragmenting(unix.IP_PMTUDISC_WANT)
		c.sendSingly(i, 1)
		c.setFragmenting(unix.IP_PMTUDISC_DONT)
		r.datagrams = copy(r.spans[:], r.spans[1:r.datagrams])
		m.SetIovlen(r.datagrams)
	}
}

// behindAnother reports whether an earlier run is for the same receiver, and must not be overtaken.
func (t *transmitter) behindAnother(i int) bool {
	for earlier := range i {
		if t.runs[earlier].to == t.runs[i].to && t.runs[earlier].mark == t.runs[i].mark {
			return true
		}
	}
	return false
}

func (c *Conn) setFragmenting(policy int) {
	_ = unix.SetsockoptInt(c.fd, unix.IPPROTO_IP, unix.IP_MTU_DISCOVER, policy) // it worked when the socket was bound
}
