package tunnel_test

import (
	"fmt"
	"strings"
	"testing"

	"baton/internal/model/session"
)

func TestAnOverlayThatSilentlyDropsLongDatagramsCarriesEverything(t *testing.T) {
	n := newNetwork(t)
	n.core.run("ip", "link", "set", "lo", "gso_max_segs", "1") // so that the rule sees each datagram, and not a run of them
	n.core.run("nft", `table ip overlay { chain path { type filter hook prerouting priority -450; ip protocol udp ip length > 1450 drop; }; }`)
	n.connect()

	many := "imsi,k,opc\n"
	for i := range 500 {
		many += fmt.Sprintf("%s%03d,%s,%[3]s\n", imsi[:len(imsi)-4]+"9", i, strings.Repeat("5a", 16))
	}
	n.write("many.csv", many)
	n.operate("subscriber", "import", "many.csv")

	fullSize := func() {
		n.handset.run("ping", "-M", "do", "-s", fmt.Sprint(session.MTU-icmpOverhead), "-l", "20", "-c", "40", "-i", "0.01", "-w", "5", farEnd)
	}
	fullSize()
	n.cutFeeder("plane-1") // through a relay, a datagram is longer
	fullSize()
}
