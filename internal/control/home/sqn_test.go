package home

import (
	"testing"

	"baton/internal/protocol/admin"
	"baton/internal/protocol/aka"
)

func TestASIMThatUsedUpItsSQNsDoesNotTakeTheIMSIWithIt(t *testing.T) {
	f := newFixture(t)
	_, sub := f.subscribers.find(imsi)
	for name, renew := range map[string]func(){
		"new keys": func() {
			f.Provisioning.Provision(&admin.Subscriber{IMSI: imsi, K: [16]byte{9}, Terms: admin.ReplaceKeys}, 0)
		},
		"a delete and a create": func() {
			f.Provisioning.Change(&admin.Change{IMSI: imsi, Action: admin.Delete}, 0)
			f.Provisioning.Provision(&admin.Subscriber{IMSI: imsi, SQN: aka.MaxSQN}, 0) // as a former home passes it on
		},
	} {
		sub.nextSQN(aka.MaxSQN - 1)
		f.Provisioning.Provision(&admin.Subscriber{IMSI: imsi, KeepKeys: true}, 0)
		f.require(sub.nextSQN(0) == 0, "the same SIM was given an SQN again")
		renew()
		f.require(sub.nextSQN(0) != 0, "after %s there is no SQN", name)
	}
}
