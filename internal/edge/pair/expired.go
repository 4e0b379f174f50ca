package pair

// A turn's packets are dropped if they have waited too long, and the loop takes them off the bill in a later turn. Until the mirror
// has that turn, it is not told that the first has left. So a successor takes them off the bill instead.

// expired is the dropped packets that the mirror's records still bill.
type expired struct {
	dropped, takenBack []tally // by turn, oldest first
}

type tally struct {
	turn    uint64
	packets int
}

// Expired says that some packets of a turn have been dropped. It precedes the Leaving or the Left that covers them.
func (m *Member) Expired(turn uint64, packets int) {
	x := &m.active.expired
	x.dropped = append(x.dropped, tally{turn, packets})
}

func (x *expired) post(f *Frame) {
	if f.TakenBack > 0 {
		x.takenBack = append(x.takenBack, tally{f.turn, f.TakenBack})
	}
}

// left follows a turn's leaving, and returns the last of which the mirror may be told that.
func (x *expired) left(turn uint64) uint64 {
	for ; len(x.takenBack) > 0 && x.takenBack[0].turn <= turn; x.takenBack = x.takenBack[1:] {
		for packets := x.takenBack[0].packets; packets > 0 && len(x.dropped) > 0; x.dropped = x.dropped[1:] {
			packets -= x.dropped[0].packets // the loop is given each drop whole
		}
	}
	if len(x.dropped) > 0 {
		return x.dropped[0].turn - 1
	}
	return turn
}
