package host

import (
	"net/netip"
	"testing"
	"time"

	"baton/internal/base/mono"
	"baton/internal/base/udp"
	"baton/internal/edge/front"
)

func TestAWriterSendsNothingBeforeThePacketsOfItsTurn(t *testing.T) {
	listen := func() *udp.Conn {
		c, err := udp.Listen(netip.MustParseAddrPort("127.0.0.1:0"))
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(func() { _ = c.Close() })
		return c
	}
	gnb, n3 := listen(), udp.NewOutbox(listen(), nil, nil)
	l := &loop{courier: udp.NewCourier(n3, listen())}
	defer l.courier.Close()
	n3.Send(gnb.LocalAddr(), []byte{1})
	l.courier.Take() // and its goroutine gets no processor
	l.n2Batches = make(chan front.Batch, 1)
	l.n2Batches <- front.Batch{}
	close(l.n2Batches)
	l.writeN2(nil)
	if len(gnb.Read(0, mono.Now().Add(5*time.Second))) != 1 {
		t.Error("the packet is still with the courier")
	}
}
