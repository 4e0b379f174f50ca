package tunnel

import (
	"strings"
	"testing"
)

// name lists destinations in a federation that runs.
func (n *network) name(destinations string) {
	n.write("next.yaml", n.core.run("cat", "federation/federation.yaml")+"destinations: "+destinations+"\n")
	n.operate("apply", "next.yaml")
}

func (n *network) reaches(address string) bool {
	return n.handset.start("ping", "-c", "1", "-W", "0.5", address).finish()
}

func TestAPhoneWithNoCreditMakesAnEmergencyCallAndReachesItsTopUpPage(t *testing.T) {
	const page, other, seconds = "198.51.100.80", "198.51.100.81", 4
	n := newNetwork(t, "sipp", "iperf3").up()
	for _, address := range []string{page, other} {
		n.internet.run("ip", "address", "add", address+"/32", "dev", "lo")
	}
	n.gateway = n.core.start(n.baton, "gateway", "--netns", n.internet.name, "--address", farEnd, "--reach", "198.51.100.0/24")
	n.gateway.says("is up", 1)
	n.attach("1s")
	n.operate("plan", "set", "default", "--free-destinations")
	n.operate("subscriber", "set-balance", imsi, "0")
	n.phone.says("out of credit", 1)
	if n.reaches(farEnd) {
		t.Fatal("it reaches a destination that is not named yet")
	}
	n.name("{emergency: [" + farEnd + "/32], free: [" + page + "/32]}")
	eventually(t, func() bool { return n.reaches(farEnd) && n.reaches(page) }, func() string { return "it reaches no destination" })
	n.internet.start("iperf3", "--server", "--bind", page)
	n.internet.listens("tcp", "5201")
	n.handset.run("iperf3", "--client", page, "--reverse", "--bytes", "20K", "--length", "1K")

	call := n.dialFor(seconds)
	n.move("plane-2")
	n.operate("subscriber", "bar", imsi)
	n.phone.says("barred", 1)
	if n.reaches(other) || n.reaches(page) {
		t.Error("a barred phone reaches more than the emergency centre")
	}
	call.wait()
	sent, _ := n.handset.counter("rtp_sent")
	echoed, _ := n.handset.counter("rtp_echoed")
	t.Logf("RTP: %d of %d frames came back", echoed, sent)
	if sent < seconds*framesPerS*9/10 || echoed < sent*95/100 || echoed > sent {
		t.Error("the call was not whole")
	}
	stop(n.phone)
	var uses string
	eventually(t, func() bool {
		uses = n.operate("subscriber", "emergencies")
		return strings.Count(uses, n.address) == 2 && strings.Contains(uses, "plane-2")
	}, func() string { return uses })
	if up, down := n.bill(); up+down != 0 {
		t.Errorf("it is billed %d bytes up and %d down", up, down)
	}
}
