package api

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"baton/internal/model/session"
	"baton/internal/operator/api/access"
	"baton/internal/operator/api/model"
	"baton/internal/protocol/admin"
)

// doubled is a federation in which release 0.4.0 has left testIMSI at the first two of three homes, and soleIMSI at the first.
type doubled struct {
	*fixture
	t     *testing.T
	parts map[string][]admin.PartDone // by shard and key, as a shard remembers them
}

const soleIMSI = "001010000000002"

func newDoubled(t *testing.T) *doubled {
	d := &doubled{newFixture(t, "ground-1.0.0"), t, map[string][]admin.PartDone{}}
	d.do(access.Admin, http.MethodDelete, oneSubscriber, "") // starts the audit log's goroutine, which would outlive a bubble
	d.server.node = newOnceOnly(d)
	for _, state := range d.states {
		state.FollowOldRules()
	}
	for _, at := range []struct {
		home session.CoreID
		imsi string
	}{{1, testIMSI}, {2, testIMSI}, {1, soleIMSI}} {
		imsi := session.IMSI([]byte(at.imsi))
		d.states[d.topology.HomeShard(at.home, imsi)].Provisioning.Put(&admin.Subscriber{IMSI: imsi})
	}
	for _, state := range d.states {
		state.TakeUpPresentRules()
	}
	return d
}

func (d *doubled) Call(ctx context.Context, shard session.ShardID, request any) (any, error) {
	answer, err := d.homes.Call(ctx, shard, request)
	d.mu.Lock()
	defer d.mu.Unlock()
	switch a := answer.(type) {
	case admin.PartDone:
		name := fmt.Sprint(shard, request.(admin.Once).Key)
		d.parts[name] = append(d.parts[name], a)
	case admin.Surveyed:
		if key := request.(admin.Survey).Key; key != "" {
			a.Done = d.parts[fmt.Sprint(shard, key)]
		}
		return a, err
	}
	return answer, err
}

// fault has a home take so long over each call, or over each write.
func (d *doubled) fault(home session.CoreID, onlyWrites bool, delay time.Duration) {
	d.setBefore(func(ctx context.Context, shard session.ShardID, request any) error {
		if _, writes := request.(admin.Part); shard.Core() != home || onlyWrites && !writes {
			return nil
		}
		select {
		case <-ctx.Done():
			return admin.ErrUnavailable
		case <-time.After(delay):
			return nil
		}
	})
}

// ask sends a request under a key, and checks its status and what the first two homes then have of testIMSI.
func (d *doubled) ask(key, method, path string, status int, want string) {
	d.t.Helper()
	r, w := httptest.NewRequest(method, path, nil), httptest.NewRecorder()
	r.Header.Set("Authorization", "Bearer "+d.tokens[access.Admin])
	r.Header.Set(model.RepeatHeader, key)
	d.server.ServeHTTP(w, r)
	var got []string
	imsi := session.IMSI([]byte(testIMSI))
	for _, home := range d.topology.Grounds[:2] {
		switch held := d.states[d.topology.HomeShard(home, imsi)].Provisioning.Get(&admin.GetSubscribers{IMSIs: []session.IMSI{imsi}}); {
		case len(held) == 0:
			got = append(got, "gone")
		case held[0].Profile.Barred:
			got = append(got, "barred")
		default:
			got = append(got, "open")
		}
	}
	if w.Code != status || strings.Join(got, " ") != want {
		d.t.Errorf("%s %s under the key %s got %d %s and left %v; want %d and %s", method, path, key, w.Code, w.Body, got, status, want)
	}
}

func (d *doubled) bar(key string, status int, want string) {
	d.t.Helper()
	d.ask(key, http.MethodPost, oneSubscriber+"/bar", status, want)
}

func (d *doubled) unbar(key string, status int, want string) {
	d.t.Helper()
	d.ask(key, http.MethodPost, oneSubscriber+"/unbar", status, want)
}

func (d *doubled) compareAll() (found []string, err error) {
	for _, shard := range d.topology.GroundShards {
		some, failed := d.server.compare(d.t.Context(), shard)
		found, err = append(found, some...), errors.Join(err, failed)
	}
	return found, err
}

const unsure, forEver = http.StatusServiceUnavailable, time.Hour

func TestAConfirmedChangeHoldsAtEveryCopy(t *testing.T) {
	for name, story := range map[string]func(d *doubled){
		"a slow home": func(d *doubled) {
			d.fault(2, false, time.Second)
			d.bar("a", http.StatusOK, "barred barred")
			d.unbar("b", http.StatusOK, "open open")
			d.ask("c", http.MethodDelete, oneSubscriber, http.StatusOK, "gone gone")
		},
		"a silent home": func(d *doubled) {
			d.fault(2, false, forEver)
			d.bar("a", unsure, "barred open")
			d.bar("a", unsure, "barred open")
			d.unbar("b", unsure, "barred open")
			d.setBefore(nil)
			d.bar("a", http.StatusOK, "barred barred")
		},
		"a repeat of a bar that was lifted": func(d *doubled) {
			d.fault(2, true, forEver)
			d.bar("a", unsure, "barred open")
			d.setBefore(nil)
			d.unbar("b", http.StatusOK, "open open")
			d.bar("a", http.StatusOK, "open open")
		},
		"a repeat of an unbar after a bar": func(d *doubled) {
			d.bar("a", http.StatusOK, "barred barred")
			d.fault(2, true, forEver)
			d.unbar("b", unsure, "open barred")
			d.setBefore(nil)
			d.bar("c", http.StatusOK, "barred barred")
			d.fault(1, false, time.Second)
			d.unbar("b", http.StatusOK, "barred barred")
		},
		"changes that cross": func(d *doubled) {
			d.fault(2, true, forEver)
			d.bar("a", unsure, "barred open")
			d.fault(1, true, forEver)
			d.bar("b", unsure, "barred barred")
			d.fault(2, true, forEver)
			d.unbar("c", unsure, "open barred")
			d.setBefore(nil)
			d.bar("a", unsure, "open barred")
		},
		"a delete that reached one": func(d *doubled) {
			d.fault(2, true, forEver)
			d.bar("a", unsure, "barred open")
			d.ask("b", http.MethodDelete, oneSubscriber, unsure, "gone open")
			d.setBefore(nil)
			_, err := d.compareAll()
			must(d.t, err)
			d.bar("a", http.StatusOK, "gone barred")
			d.ask("b", http.MethodDelete, oneSubscriber, http.StatusOK, "gone gone")
		},
		"a repeat of an unbar whose copy is gone": func(d *doubled) {
			d.fault(2, true, forEver)
			d.unbar("a", unsure, "open open")
			d.setBefore(nil)
			d.bar("b", http.StatusOK, "barred barred")
			d.fault(2, true, forEver)
			d.ask("c", http.MethodDelete, oneSubscriber, unsure, "gone barred")
			d.setBefore(nil)
			d.unbar("a", http.StatusOK, "gone barred")
		},
		"a put that bars": func(d *doubled) {
			d.fault(2, false, time.Second)
			expect(d.t, d.do(access.Admin, http.MethodPut, oneSubscriber, `{"barred":true,"bar_and_balance":"replace"}`), http.StatusConflict, "another home")
		},
	} {
		t.Run(name, func(t *testing.T) {
			d := newDoubled(t)
			synctest.Test(t, func(t *testing.T) { d.t = t; story(d) })
		})
	}
}

func TestARepeatReachesNoSuccessorOfACopy(t *testing.T) {
	d := newDoubled(t)
	synctest.Test(t, func(t *testing.T) {
		d.t = t
		d.fault(2, true, forEver)
		d.bar("a", unsure, "barred open")
		d.setBefore(nil)
		d.ask("b", http.MethodDelete, oneSubscriber, http.StatusOK, "gone gone")
		imsi := session.IMSI([]byte(testIMSI))
		d.states[d.topology.HomeShard(2, imsi)].SetClock(time.Second)
		d.states[d.topology.HomeShard(2, imsi)].Provisioning.Put(&admin.Subscriber{IMSI: imsi, Terms: admin.Moved})
		d.bar("a", http.StatusOK, "gone open")
		d.ask("b", http.MethodDelete, oneSubscriber, http.StatusOK, "gone open")
	})
}

func TestOnceHomesAreComparedABarNeedsOnlyItsOwn(t *testing.T) {
	d := newDoubled(t)
	synctest.Test(t, func(t *testing.T) {
		d.t = t
		const barSole = "/v1/subscribers/" + soleIMSI + "/bar"
		d.fault(3, false, forEver)
		if _, err := d.compareAll(); err == nil {
			t.Error("the homes were compared without one")
		}
		d.ask("a", http.MethodPost, barSole, unsure, "open open")
		d.setBefore(nil)
		if found, err := d.compareAll(); fmt.Sprint(found, err) != fmt.Sprint([]string{testIMSI, testIMSI}, nil) {
			t.Errorf("the comparison found %v, and ended in %v", found, err)
		}
		d.fault(2, false, forEver)
		began := time.Now()
		if d.ask("b", http.MethodPost, barSole, http.StatusOK, "open open"); time.Since(began) != 0 {
			t.Errorf("the bar waited for %v", time.Since(began))
		}
		d.bar("c", unsure, "barred open")
	})
}

func TestNoCopyTakesATopUp(t *testing.T) {
	d := newDoubled(t)
	synctest.Test(t, func(t *testing.T) {
		topUp := func(imsi string, status int, want string) {
			t.Helper()
			expect(t, d.do(access.Admin, http.MethodPost, "/v1/subscribers/"+imsi+"/top-ups", `{"bytes":5,"key":"payment"}`), status, want)
		}
		for _, slow := range d.topology.Grounds[:2] {
			d.fault(slow, false, time.Second)
			expect(t, d.do(access.Admin, http.MethodPut, oneSubscriber+"/balance", `{"bytes":0}`), http.StatusConflict, "another home")
			topUp(testIMSI, http.StatusConflict, "another home")
		}
		expect(t, d.do(access.Admin, http.MethodPut, "/v1/subscribers/"+soleIMSI+"/balance", `{"bytes":0}`), http.StatusOK, "updated")
		d.fault(2, false, forEver)
		topUp(testIMSI, unsure, "ground-2")
		topUp(soleIMSI, unsure, "ground-2")
		d.setBefore(nil)
		topUp(soleIMSI, http.StatusOK, "updated")
	})
}
