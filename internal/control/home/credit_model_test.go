package home

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"testing"

	"pgregory.net/rapid"

	"baton/internal/model/session"
	"baton/internal/protocol/admin"
)

// pot is a month or a bundle. A month has no expiry, and so is used first.
type pot struct{ left, from, until, expires int64 }

const (
	unended = math.MaxInt64
	lowMark = 500
)

// creditModel is the manual's rules for one prepaid subscriber. It forgets nothing.
type creditModel struct {
	now, lasting int64
	pots         []*pot
	slows        bool
	topUps       []*pot // the parts of lasting that came while it slows
	setBalances  int    // bytes from before the last take no lasting credit
	overdrafts   int    // that have ended; bytes from before the last take nothing
}

func (m *creditModel) at(when int64) []*pot {
	pots := slices.DeleteFunc(slices.Clone(m.pots), func(p *pot) bool { return when < p.from || when >= p.until })
	slices.SortFunc(pots, func(a, b *pot) int { return cmp.Compare(a.expires, b.expires) })
	return pots
}

func (m *creditModel) draw(bytes, when int64) (rest int64) {
	for _, p := range m.at(when) {
		paid := min(bytes, p.left)
		p.left -= paid
		bytes -= paid
	}
	return bytes
}

func (m *creditModel) end(ends func(*pot) bool) {
	for _, p := range m.at(m.now) {
		if ends(p) {
			p.until = m.now
		}
	}
}

// balance first has the pots pay any debt.
func (m *creditModel) balance() int64 {
	if m.lasting < 0 {
		m.lasting = -m.draw(-m.lasting, m.now)
	}
	sum := m.lasting
	for _, p := range m.at(m.now) {
		sum += p.left
	}
	return sum
}

// count takes bytes that were carried when the model stood as then.
func (m *creditModel) count(bytes int64, then creditModel) {
	if then.overdrafts < m.overdrafts {
		return
	}
	rest := m.draw(bytes, then.now)
	switch {
	case then.setBalances < m.setBalances:
	case m.slows:
		m.lasting -= m.paidByThen(rest, then.now)
	default:
		m.lasting -= rest
	}
}

// paidByThen returns how many of some bytes the lasting credit of that time pays for.
func (m *creditModel) paidByThen(bytes, when int64) (paid int64) {
	undated := m.lasting
	for _, p := range slices.Backward(m.topUps) {
		undated -= p.left
		if p.from <= when {
			part := min(bytes-paid, p.left)
			p.left -= part
			paid += part
		}
	}
	return min(bytes, paid+undated)
}

// Bugs 861, 863, 864, 869 and 1203.
func TestCreditAgreesWithItsModelHoweverLateCountsCome(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		m := &creditModel{lasting: 1000, slows: rapid.Bool().Draw(t, "slows")}
		s := newShop()
		s.oldPhones = rapid.Bool().Draw(t, "old phone")
		sizes := []int64{0, 700, 2000}
		for _, size := range sizes {
			s.define(fmt.Sprint(size), session.Tariff{AllowanceBytes: uint64(size), NotifyBelowBytes: lowMark, SlowsPrepaid: m.slows, SlowedBitsPerS: 64_000})
		}
		s.change(admin.Change{Action: admin.SetPlan, Plan: "0"})
		s.change(admin.Change{Action: admin.SetBalance, Bytes: 1000})
		s.attach(0, firstPlane)
		var size, notices int64
		var late []func()
		beginMonth := func() {
			m.end(func(p *pot) bool { return p.expires == 0 })
			m.pots = append(m.pots, &pot{size, m.now, unended, 0})
		}
		for step := range 60 {
			before := m.balance()
			bytes := rapid.Int64Range(1, 15).Draw(t, "bytes") * 100
			m.now = s.pass(1000)
			switch rapid.SampledFrom([]string{"carry", "count", "carry", "count", "bundle", "expire", "top up", "set", "plan", "renew", "restart"}).Draw(t, "step") {
			case "carry":
				report, then := s.carry(uint64(bytes)), *m
				late = append(late, func() { report(); m.count(bytes, then) })
			case "count":
				if len(late) > 0 {
					late[0]()
					late = late[1:]
				}
			case "bundle":
				expires := (m.now/100_000+rapid.Int64Range(1, 3).Draw(t, "life"))*100 + 1 + int64(step) // no two have the same
				s.change(admin.Change{Action: admin.AddBundle, Bytes: uint64(bytes), ExpiresUnix: expires})
				m.pots = append(m.pots, &pot{bytes, m.now, unended, expires})
			case "expire":
				if i := slices.IndexFunc(m.at(m.now), func(p *pot) bool { return p.expires != 0 }); i >= 0 {
					m.now = s.pass(max(m.at(m.now)[i].expires*1000-m.now, 0))
					s.Chore(&Chore{})
					m.end(func(p *pot) bool { return p.expires != 0 && p.expires*1000 <= m.now })
				}
			case "top up":
				s.change(admin.Change{Action: admin.TopUp, Bytes: uint64(bytes)})
				m.lasting += bytes
				m.topUps = append(m.topUps, &pot{left: bytes, from: m.now})
			case "set":
				s.change(admin.Change{Action: admin.SetBalance, Bytes: uint64(bytes)})
				m.lasting, m.topUps = bytes, nil
				m.setBalances++
			case "plan":
				if next := rapid.SampledFrom(sizes).Draw(t, "plan"); next != size {
					size = next
					s.change(admin.Change{Action: admin.SetPlan, Plan: fmt.Sprint(size)})
					beginMonth()
				}
			case "renew":
				if size != 0 {
					s.renew(fmt.Sprint(size))
					beginMonth()
				}
			case "restart":
				s.restart(t)
			}
			want := m.balance()
			if m.slows && before <= 0 && want > 0 {
				m.overdrafts++
			}
			if want < lowMark && before >= lowMark {
				notices++
			}
			info := s.info()
			if info.BalanceBytes != want || int64(info.Allowances.Bytes()) != want-m.lasting || int64(len(s.Notices.waiting)) != notices {
				t.Fatalf("it has %d with %+v and %d notices; want %d, of which %d last, and %d notices", info.BalanceBytes, info.Allowances, len(s.Notices.waiting), want, m.lasting, notices)
			}
			if !m.slows && s.usable() != max(want, 0) || info.PastAllowance != (m.slows && want <= 0) {
				t.Fatalf("with a balance of %d it can use %d, under %+v", want, s.usable(), info.Profile)
			}
		}
	})
}
