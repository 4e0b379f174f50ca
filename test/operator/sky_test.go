package operator

import (
	"encoding/json"
	"errors"
	"fmt"
	"strings"
	"syscall"
	"testing"
	"time"

	"baton/internal/model/session"
	"baton/internal/operator/api/client"
	"baton/internal/operator/api/model"
	"baton/internal/protocol/peer"
)

func (s *site) moves(core string, flags ...string) []model.PlannedMove {
	var plan model.CoveragePlan
	must(s.t, json.Unmarshal([]byte(s.ok(append([]string{"moves", "list", core, "--json"}, flags...)...)), &plan))
	return plan.Moves
}

func TestAnOperatorsOwnSkyIsReportedAndFlown(t *testing.T) {
	t.Parallel()
	s := newSite(t)
	sky := write(t, "speed: 60\nshells: [{planes: 3, satellites: 4, altitude_km: 1400, inclination_deg: 5, phasing: 1}]\nmin_elevation_deg: 5")
	stations := write(t, "name;lat;lon\nLibreville;0,4;9,5")
	s.says(1, `worst is "Luanda"`, "sky", "report", sky, "--stations", stations, "--cells", write(t, "name,lat,lon\nAccra,5.6,-0.2\nLuanda,-29,13.2"))
	s.says(2, `"Oslo" is at latitude 60`, "init", "--sky", sky, "--stations", stations, "--cells", write(t, "name,lat,lon\nOslo,60,11"))
	s.ok("init", "--ground", "1", "--replicas", "1", "--port", fmt.Sprint(freePorts(t)), "--sky", sky, "--stations", stations, "--cells", write(t, "name,lat,lon\nAccra,5.6,-0.2"))
	s.says(0, "every cell, all the time", "sky", "report")
	s.says(2, "the sky has 40 planes, and the federation has 3", "sky", "set", "tidewater")
	s.up()

	// Running planes take up new cells by themselves.
	s.says(0, "2 cells", "sky", "set", "--cells", write(t, "name,lat,lon\nAccra,5.6,-0.2\nKampala,0.3,32.6"))
	eventually(t, func() error {
		for _, core := range []string{"plane-1", "plane-2", "plane-3"} {
			if len(s.moves(core, "--cell", "1")) > 0 {
				return nil
			}
		}
		return errors.New("no plane has announced a move of the new cell")
	})
	s.says(2, "the sky has 3 planes, and the federation has 4", "add-plane")
	s.ok("add-plane", "--sky", write(t, strings.Replace(read(t, sky), "planes: 3", "planes: 4", 1)))
	s.says(0, "2 cells and 1 stations", "sky", "report")
}

func TestMovesAreReadBackAndWithdrawn(t *testing.T) {
	t.Parallel()
	s := start(t, "--ground", "1", "--shards", "2", "--planes", "2", "--replicas", "1", "--no-orbit")
	c, err := client.Open(s.dir)
	must(t, err)
	defer c.Close()
	opens := time.Now().Add(time.Hour).UTC().Truncate(time.Millisecond)
	move := func(to session.CoreID, later time.Duration, cells ...session.Cell) session.Move {
		return session.Move{Cells: cells, To: to, OpensUnixMs: opens.Add(later).UnixMilli(), ClosesUnixMs: opens.Add(later + time.Minute).UnixMilli()}
	}
	must(t, c.Announce(t.Context(), 1, []session.Move{move(3, time.Hour, 1), move(2, 0, 1, 2, 3)}))
	listed := func(want string) {
		t.Helper()
		var got []string
		for _, m := range s.moves("ground-1") {
			got = append(got, fmt.Sprint(m.To, m.Cells, m.Opens.Sub(opens), m.Partial))
		}
		if strings.Join(got, "; ") != want {
			t.Errorf("the plan is %q, want %q", got, want)
		}
	}
	listed("plane-1[1 2 3] 0s false; plane-2[1] 1h0m0s false")
	s.says(2, "say which moves", "moves", "withdraw", "ground-1")
	s.says(2, `no core that serves phones is named ""`, "moves", "withdraw", "ground-1", "--to", "")
	s.says(0, "withdrawn: 1.", "moves", "withdraw", "ground-1", "--opens", opens.Format(time.RFC3339Nano), "--cell", "1,3")
	s.ok("down")
	s.ok("up")
	listed("plane-1[2] 0s false; plane-2[1] 1h0m0s false")
	s.says(0, "withdrawn: 2.", "moves", "withdraw", "ground-1", "--all")
	listed("")
}

func TestTheGroundKnowsOfCallsAndTheirDrops(t *testing.T) {
	t.Parallel()
	s := start(t, "--ground", "1", "--planes", "1", "--replicas", "1")
	s.provision(3)
	st := s.street(3)
	st.attach("plane-1")
	st.call()
	c, err := client.Open(s.dir)
	must(t, err)
	defer c.Close()
	await := func(wanted func(peer.Calls) bool) {
		t.Helper()
		eventually(t, func() error {
			status, err := c.NodeStatus(t.Context(), s.topology().GroundShards[0].Node(0))
			if err == nil && (len(status.Calls) != 1 || !wanted(status.Calls[0].Calls)) {
				err = fmt.Errorf("the ground has heard %+v", status.Calls)
			}
			return err
		})
	}
	await(func(calls peer.Calls) bool { return calls.Talking == 3 })
	s.signal("plane-1.0.0", syscall.SIGSTOP)
	await(func(calls peer.Calls) bool { return calls.Talking == 0 && calls.Silent == 3 })
	s.signal("plane-1.0.0", syscall.SIGCONT)
	await(func(calls peer.Calls) bool { return calls.Talking == 3 && calls.Lately.Drops >= 3 })
}
