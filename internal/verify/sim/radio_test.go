package sim

import (
	"fmt"
	"net/netip"
	"slices"
	"testing"

	"baton/internal/base/mono"
	"baton/internal/base/wire"
	"baton/internal/model/session"
	"baton/internal/phone"
	"baton/internal/protocol/radio"
)

// recorder is an onlooker that keeps what is sent on the air.
type recorder struct {
	up, down [][]byte
	holds    int // changes to a session that any replica has applied
}

func (r *recorder) held(*life, *session.Held) { r.holds++ }
func (*recorder) event(*handset, phone.Event) {}

func (r *recorder) onAir(_ *handset, _ *node, uplink bool, datagram []byte) {
	if uplink {
		r.up = append(r.up, datagram)
	} else {
		r.down = append(r.down, datagram)
	}
}

func (s scene) startRecording() *recorder {
	r := &recorder{}
	s.onlooker = r
	return r
}

// lastOf returns the last message of a type that is clear, or sealed under a key that a core has held.
func lastOf[M wire.Coder](s scene, datagrams [][]byte) (last M) {
	var r radio.Reader
	for _, datagram := range datagrams {
		for r.Reset(slices.Clone(datagram)); r.Next(); {
			m, ok := s.messageOf(&r).(M)
			if ok {
				last = m
			}
		}
	}
	return last
}

// sendTo is a udp.Sender.
type sendTo func(to netip.AddrPort, data []byte)

func (f sendTo) Send(to netip.AddrPort, data []byte) { f(to, data) }

func TestTargetChecksTheTicketAndTheVoucher(t *testing.T) {
	for name, alter := range map[string]func(*radio.Pass){
		"unaltered":  func(*radio.Pass) {},
		"ticket":     func(p *radio.Pass) { p.Ticket[0] ^= 1 },
		"less spent": func(p *radio.Pass) { p.Spent.Bytes-- },
	} {
		stage(t, name, 2, usual(), func(s scene) {
			a, air := s.attached(planeA), s.startRecording()
			s.prepay(a, 1<<20)
			s.stageGrant(a, planeB)
			call := s.converse(a, nil, dataFlow)
			s.run(2 * second)
			s.hush(call)
			s.onChange = func(*life) {
				s.onChange = nil
				a.handset.fade()
			}
			s.move(a, second, planeB)
			s.within(second, "the source has released", func() bool { return lastOf[*radio.Release](s, air.down) != nil })

			release, target := lastOf[*radio.Release](s, air.down), s.onPath(planeB.Shard(0), a)
			grant := a.tenures[release.Grant.Epoch]
			alter(&release.Pass)
			w := radio.NewWriter(sendTo(func(_ netip.AddrPort, data []byte) { target.arrive(a.handset.endpoint, data) }), 0)
			header := radio.Header{Kind: radio.KindSignal, Replicas: a.handset.address.Replicas(3), Session: grant.ID, Epoch: grant.Epoch, Counter: 1}
			w.Signal(radio.Path{To: session.EndpointOf(s.stations[target.place].address), Node: target.id}, grant.cipher, header, &radio.Activate{Pass: release.Pass})
			w.Flush()
			s.run(700 * ms)
			woken := a.servedEpoch == grant.Epoch || grant.phase.String() != "staged"
			s.require(woken == (name == "unaltered"), "the grant has woken: %v", woken)
		})
	}
}

// A phone that stores no SQN accepts a challenge that it has answered before.
func TestRecordedAttachMakesARestartedPhoneRepeatNoKey(t *testing.T) {
	stage(t, "with no core in reach", 2, usual(), func(s scene) {
		air := s.startRecording()
		a := s.attached(planeA)
		old, challenge, recorded := a.tenures[a.handset.stamp.Epoch], lastOf[*radio.Challenge](s, air.down), air.down
		a.handset.switchOff()
		h, air := s.switchOn(a), s.startRecording()
		h.fade()
		h.attach()
		s.run(50 * ms)

		receive := func(_ netip.AddrPort, data []byte) {
			h.do(func(b *phone.Beam, now mono.Time) { b.Receive(now, slices.Clone(data)) })
		}
		challenge.Transaction = lastOf[*radio.Attach](s, air.up).Transaction
		w := radio.NewWriter(sendTo(receive), 1)
		w.Clear(radio.Path{To: session.EndpointOf(h.endpoint), Node: planeA.Shard(0).Node(0)}, challenge)
		w.Flush()
		s.require(lastOf[*radio.Response](s, air.up) != nil, "the phone did not take the challenge")
		for _, datagram := range recorded {
			receive(h.endpoint, datagram)
		}
		s.send(a, nil, dataFlow)
		s.run(second)

		var r radio.Reader
		for _, datagram := range air.up {
			for r.Reset(slices.Clone(datagram)); r.Next(); {
				if r.Kind != radio.KindClear {
					_, opens := r.Open(old.cipher)
					s.require(!opens, "the phone has sealed record %d under its old key", r.Counter)
				}
			}
		}
		s.require(!h.served, "the phone believes the recording")
	})
}

func TestPhoneThatAlternatesPortsCostsFewLogWrites(t *testing.T) {
	const mostPerS = 20 // a phone's limit on signals
	stage(t, "with every packet", 2, usual(), func(s scene) {
		a := s.attached(planeA)
		h, log := a.handset, s.startRecording()
		s.handsets = append(s.handsets, h)
		ports := []netip.AddrPort{h.endpoint, netip.AddrPortFrom(phonesAddress, uint16(len(s.handsets)))}
		for i := range 2000 {
			h.endpoint = ports[i%2]
			s.send(a, nil, flow{bytes: 100})
			s.run(5 * ms)
		}
		s.run(second)
		writes := log.holds / len(s.nodesOfCore(planeA))
		s.require(writes > 0 && writes <= 10*mostPerS, "%d log writes in ten seconds", writes)
		s.requireEachPacketOnce()
	})
}

func TestLeaderThatPhonesCannotHearSurrendersNoCall(t *testing.T) {
	for _, deaf := range []int{0, 1} {
		stage(t, fmt.Sprint("deaf too: ", deaf == 1), 6, usual(), func(s scene) {
			subs := []*subscriber{s.attached(planeA), s.attached(planeA), s.attached(planeA)}
			var calls []*talk
			for _, sub := range subs {
				calls = append(calls, s.converse(sub, nil, voiceFlow))
			}
			s.leaderOf(planeA.Shard(0)).losePhones(deaf)
			s.announce(planeA, planeB, subs[0].cell, second, second) // they stay, so it pages them
			s.run(12 * second)
			s.hush(calls...)
			for _, sub := range subs {
				s.require(sub.handset.count(phone.Left) == 0 && sub.tenures[1].stoppedAt == never, "%v was surrendered", sub.handset)
			}
			s.requireEachPacketOnce()
		})
	}
}

// A phone that has heard nothing for a while probes every replica.
func TestProbeThatMeetsAReleaseCostsNoPacketItsBill(t *testing.T) {
	stage(t, "an upload", 20, usual(), func(s scene) {
		a, upload := s.attached(planeA), &talk{}
		s.stageGrant(a, planeB)
		s.stream(upload, a, nil, flow{bytes: 100, every: 2 * ms})
		s.run(s.between(900*ms, second))
		s.move(a, second, planeB) // with no time to spare, it asks at once
		s.servedBy(a, planeB, second)
		s.hush(upload)
		s.requireEachPacketOnce()
		s.requireExactBills()
	})
}

func TestUploadToATargetWithADeadReplicaIsBilledExactly(t *testing.T) {
	stage(t, "it has been dead for a while", 10, usual(), func(s scene) {
		a, upload := s.attached(planeA), &talk{}
		s.stageGrant(a, planeB)
		dead := s.onPath(planeB.Shard(0), a)
		dead.kill(diskKept)
		s.run(4 * second)
		s.stream(upload, a, nil, dataFlow)
		s.handOver(planeB, a)
		s.hush(upload)
		dead.start()
		s.requireEachPacketOnce()
		s.requireExactBills()
	})
}

func TestUploadLeavesAReplicaThatCannotHearItWhileADownloadFlows(t *testing.T) {
	for _, fault := range []string{"killed", "deaf"} {
		stage(t, fault, 4, usual(), func(s scene) {
			a, talking := s.attached(planeA), &talk{}
			s.stream(talking, nil, a, dataFlow)
			s.run(second)
			nodeFaults[fault](s, s.onPath(planeA.Shard(0), a))
			s.run(second)
			s.stream(talking, a, nil, dataFlow)
			s.run(second)
			since := s.now
			s.run(second)
			s.hush(talking)
			s.require(s.heardBytes(a, nil, since) >= 99*uint64(dataFlow.bytes), "%d bytes got through", s.heardBytes(a, nil, since))
		})
	}
}
