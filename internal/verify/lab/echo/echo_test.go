package echo

import (
	"context"
	"net"
	"net/netip"
	"slices"
	"testing"
	"time"
)

func TestStallsAreFoundWhetherProbesAreHeldOrLost(t *testing.T) {
	const ms = time.Millisecond
	began, l := time.Unix(0, 0), Link{Peer: "b"}
	for at := time.Duration(0); at < 4000*ms; at += Every {
		took := ms
		switch {
		case at >= 1000*ms && at < 1500*ms:
			took = 1501*ms - at
		case at < 200*ms, at >= 2000*ms && at < 2300*ms, at == 3000*ms, at >= 3500*ms:
			took = 0
		}
		l.Probes = append(l.Probes, Probe{began.Add(at), took})
	}
	want := []Stall{{began.Add(1000 * ms), 501 * ms, 0}, {began.Add(2000 * ms), 301 * ms, 15}}
	if got := l.Stalls(100 * ms); !slices.Equal(got, want) {
		t.Errorf("got %v, want %v", got, want)
	}
	const text = "link\ta\tb\t165 probes\t16 lost\t2 stalls\t501 ms at most\nstall\ta\tb\t00:00:01.000\t501 ms\t0 lost\nstall\ta\tb\t00:00:02.000\t301 ms\t15 lost\n"
	if got := Report("a", []Link{l}, 100*ms); got != text {
		t.Errorf("the report is\n%s", got)
	}
}

func TestAWatcherAnswersAndIsAnswered(t *testing.T) {
	listen := func() *net.UDPConn {
		conn, err := net.ListenUDP("udp4", net.UDPAddrFromAddrPort(netip.MustParseAddrPort("127.0.0.1:0")))
		if err != nil {
			t.Fatal(err)
		}
		return conn
	}
	own, mute := listen(), listen()
	ctx, cancel := context.WithCancel(t.Context())
	go func() {
		for range 10 {
			_, _ = mute.Read(make([]byte, probeBytes)) // only the passing of ten rounds matters
		}
		cancel()
		_ = mute.Close()
	}()
	links, err := Watch(ctx, own, []Peer{{"self", own.LocalAddr().(*net.UDPAddr).AddrPort()}, {"mute", mute.LocalAddr().(*net.UDPAddr).AddrPort()}})
	if err != nil || len(links[0].heard()) == 0 || len(links[1].Probes) < 10 || len(links[1].heard()) != 0 {
		t.Errorf("%v: %v", err, links)
	}
}
