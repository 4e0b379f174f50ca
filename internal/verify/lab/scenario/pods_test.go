package scenario

import (
	"testing"

	"baton/internal/model/session"
)

const inPods = `
federation: {ground: 1, planes: 5}
pods: 3
phones:
  - {name: sky, access: nr, count: 100, at: plane-1..5, calls: 10%}
  - {name: native, count: 10, at: plane-1}
run_for: 20s
events:
  - {at: 1s, move: {from: planes, to: partner, share: 50%}}
`

func TestPartnersShareTheirPods(t *testing.T) {
	p := mustParse(t, inPods)
	var pods []int
	for _, e := range p.Edges {
		pods = append(pods, e.Pod)
		for _, crowd := range e.Crowds {
			equal(t, "the pod of a crowd of "+e.Name, p.Crowds[crowd].Pod, e.Pod)
		}
	}
	equal(t, "the edges' pods", pods, []int{0, 1, 2, 0, 1, 2, 3, 4, 5, 3, 4, 5, 6, 7, 8})
	equal(t, "phones, pods and storms", []int{p.Phones, p.PodCount, len(p.Storms)}, []int{510, 9, 4})
	equal(t, "the native crowd's pod", p.Crowds[len(p.Crowds)-1].Pod, NoPod)
	equal(t, "the pods of a ring", mustParse(t, inPods, "events.0.move.to=next").PodCount, 3)
}

func TestACellsNumberLeadsIdleUEsToTheEdgeOfTheirPod(t *testing.T) {
	p := mustParse(t, inPods)
	for _, storm := range p.Storms {
		var moved int
		for _, id := range storm.Legs[0].Cells {
			cell := p.Cell(id)
			moved += cell.Count
			equal(t, "a cell's id", cell.ID, id)
			if pod := p.Crowds[p.CrowdOf(cell.First)].Pod; pod != NoPod {
				edge := p.EdgesOf([]session.CoreID{storm.Legs[0].To})[int(id)%p.Pods]
				equal(t, "the pod of its next edge", edge.Pod, pod)
			}
		}
		equal(t, "the phones of a storm", moved, storm.Phones)
	}
}

func TestSharesAreExactOverAFootprintsPods(t *testing.T) {
	p := mustParse(t, inPods, "phones.sky.count=25000", "phones.sky.calls=9.5%", "phones.sky.local_calls=1%")
	var calls, local int
	for _, f := range p.Footprints[:3] {
		calls, local = calls+f.calls, local+f.local
	}
	equal(t, "calls, and phones in local ones", []int{calls, local}, []int{2375, 250})
}
