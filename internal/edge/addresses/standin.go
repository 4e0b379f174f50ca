package addresses

import (
	"errors"
	"math"
	"net/netip"
	"slices"
	"time"

	"baton/internal/base/mono"
	"baton/internal/edge/sctp"
	"baton/internal/edge/sctp/assoc"
)

// A keeper that has waited standInAfter for the next process answers the gNBs' heartbeats, so that they wait too, whatever their timers.
// It must read all their packets for that, and puts those on the tape when it stops.
const (
	standInAfter = time.Second
	standInEvery = 20 * time.Millisecond
)

// standIn does that until stop returns. If it cannot, the packets wait in the sockets.
func standIn(arguments []string, sockets []int) (stop func()) {
	at, err := addressIn(arguments)
	if err != nil {
		return func() {}
	}
	stopping, stopped := make(chan struct{}), make(chan struct{})
	go func() {
		defer close(stopped)
		select {
		case <-stopping:
		case <-time.After(standInAfter):
			_ = answerHeartbeats(sctp.Adopt(at, sockets[1:]), sockets[0], stopping) // it has nobody to tell
		}
	}()
	return func() {
		close(stopping)
		<-stopped
	}
}

func answerHeartbeats(link *sctp.Link, tapeFile int, stopping <-chan struct{}) (err error) {
	t, err := openTape(tapeFile)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, t.unmap()) }()
	type arrival struct {
		way    netip.AddrPort
		packet []byte
	}
	var read []arrival
	for room, tags := sideBytes, t.tags(); ; {
		link.Read(math.MaxInt16, func(way netip.AddrPort, packet []byte) {
			if answer := assoc.AnswerHeartbeat(tags, way, packet); answer != nil {
				link.Send(way, answer)
			}
			if room > 0 { // or else the gNB repeats it
				read, room = append(read, arrival{way, slices.Clone(packet)}), room-entryHeader-len(packet)
			}
		})
		select {
		case <-time.After(standInEvery):
		case <-stopping:
			for _, a := range read {
				t.add(mono.Now(), a.way, a.packet)
			}
			return nil
		}
	}
}
