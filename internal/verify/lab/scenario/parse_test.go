package scenario

import (
	"strings"
	"testing"
	"time"
)

const small = `federation: {ground: 2, planes: 2}
phones:
  - {name: gulf, count: 10, at: plane-1}
run_for: 20s
`

func TestBadScenariosGetTheirLineAndCause(t *testing.T) {
	for more, want := range map[string]string{
		"sed: 1":                                 `test.yaml:5: unknown key "sed"`,
		"links: !x y":                            `test.yaml:5: the tag !x has no meaning`,
		"links: " + strings.Repeat("[", 200_000): `test.yaml:5: exceeded max depth`,
		"run_for: 3s":                            `test.yaml:5: mapping key "run_for" already defined`,
		"links:\n  radio: 4":                     `test.yaml:6: radio: "4" is not a time with a unit`,
		"links:\n  loss: 0.1":                    `test.yaml:6: loss: "0.1" is not a share`,
		"links: {loss: 101%}":                    `test.yaml:5: loss: 101% is more than 100%`,
		"links: {radio: -1ms}":                   `test.yaml:5: radio: -1ms is less than 0s`,
		"links: [1]":                             `test.yaml:5: links must be a map`,
		"links: {radio: 1ms":                     `test.yaml:5: `,
		"pods: 2":                                "test.yaml:5: pods: no group has `access: nr`",
		"subscribers: 9":                         `test.yaml:5: subscribers: 9 are fewer than the 10 phones`,
		"expect:\n  a.b: {mx: 1}":                `test.yaml:6: unknown key "mx"`,
		"expect:\n  a.b: {}":                     `test.yaml:6: a.b needs a`,
		"expect: {a: {max: lots}}":               `test.yaml:5: max: "lots" is not a number`,
		"events:\n- {at: 1s}":                    `test.yaml:6: an event needs an action`,
		"events:\n- {at: 1s, x: {}}":             `test.yaml:6: unknown key "x"`,
		"events:\n- at: 1s\n  move:\n    from: plane-1\n    to: plane-3":           `test.yaml:9: to: there is no plane-3`,
		"events:\n- {at: 1s, move: {from: plane-1, to: plane-1}}":                  "test.yaml:6: move: `to` names no core other",
		"events:\n- {at: 1s, move: {from: plane-1}}":                               "test.yaml:6: move needs `to`",
		"events:\n- {at: 21s, revoke: {}}":                                         `test.yaml:6: at: 21s is after the end`,
		"events:\n- {at: 1s, revoke: {phones: golf}}":                              `test.yaml:6: phones: no group is named "golf"`,
		"events:\n- {at: 1s, revoke: {}, replan: {}}":                              `test.yaml:6: an event has one action`,
		"events:\n- {at: 1s, for: 1s, revoke: {}}":                                 "test.yaml:6: only a fault takes `for`",
		"events:\n- {at: 1s, times: 2, revoke: {}}":                                "test.yaml:6: `times` needs `every`",
		"events:\n- {at: 1s, reshape: {lease: 9s, replicas: 8}}":                   "test.yaml:6: replicas: ",
		"events:\n- {at: 1s, credit: {bytes: 0}}":                                  `test.yaml:6: credit: none of these phones is prepaid`,
		"events:\n- {when: {moved: 5%}, pause: {core: plane-1}}":                   `needs a move earlier in the list`,
		"events:\n- {pause: {core: plane-1}}":                                      "test.yaml:6: an event needs either `at` or `when`",
		"events:\n- {at: 1s, lose_edge: {core: plane-1}}":                          `test.yaml:6: lose_edge: none of these cores has an edge`,
		"events:\n- {at: 1s, cut_edge: {core: plane-1, member: any}}":              `test.yaml:6: member: "any" is not one of`,
		"events:\n- {at: 1s, pause: {core: moon}}":                                 `test.yaml:6: core: "moon" is not a core`,
		"events:\n- {at: 1s, kill: {core: plane-1, node: boss}}":                   `test.yaml:6: node: "boss" is not one of`,
		"events:\n- {at: 1s, degrade: {a: planes, b: ground, rate: 20Mbps}}":       `test.yaml:6: rate: "20Mbps" is not a rate`,
		"events:\n- {at: 1s, kill: {core: plane-1, node: all, disk: empty}}":       "test.yaml:6: `disk: empty` here loses a majority",
		"events:\n- {at: 1s, every: 2s, for: 3s, kill: {core: ground, disk: old}}": "test.yaml:6: `disk: old` here loses a majority",
		"events:\n- {at: 1s, lose: {site: site-1, disk: empty}}":                   "test.yaml:6: `disk: empty` here loses a majority",
		"events:\n- {at: 1s, lose: {site: site-3}}":                                `test.yaml:6: site: "site-3" is not among the sites`,
		"events:\n- {at: 1s, lose: {site: ground-1}}":                              `test.yaml:6: site takes sites`,
		"events:\n- {at: 1s, cut: {a: site-1, node: any, b: all}}":                 "test.yaml:6: cut: `node` picks from cores",
		"events:\n- {at: 1s, cut: {a: site-1, b: site-1}}":                         "test.yaml:6: cut: `a` and `b` are the same",
		"events:\n- {at: 1s, degrade: {a: plane-1, node: any, b: all}}":            "test.yaml:6: degrade needs",
		"events:\n- {at: 1s, stall: {core: phones, node: leader}}":                 `test.yaml:6: node: "leader" is not one of`,
	} {
		if _, err := Parse("test.yaml", []byte(small+more)); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%.80q: got %v, want %q", more, err, want)
		}
	}
}

func TestBadOverridesAreBlamedOnTheCommandLine(t *testing.T) {
	for setting, want := range map[string]string{
		"links.retun=1ms":         `--set: unknown key "retun"`,
		"federation.transfer=x":   `--set: transfer: "x" is not one of`,
		"phones.golf.count=1":     `--set: phones.golf.count: phones has no entry "golf"`,
		"phones.0.anchor=plane-1": `--set: anchor: plane-1 is not a ground core`,
		"phones.0.conditional=3s": "needs `access: nr`",
		"seed":                    `--set: "seed" is not key=value`,
	} {
		if _, err := Parse("test.yaml", []byte(small), setting); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%q: got %v, want %q", setting, err, want)
		}
	}
}

func TestOverridesSurviveInTheText(t *testing.T) {
	first := mustParse(t, small, "links.retune=30ms", "phones.gulf.calls=50%", "federation.transfer=via_home", "expect.calls.dropped={max: 2}")
	p := mustParse(t, string(first.Text))
	equal(t, "overrides", []any{p.Links.Retune, p.Groups[0].Calls, p.Federation.ViaHome, p.Expect[0].Field, p.Expect[0].Max},
		[]any{30 * time.Millisecond, Whole / 2, true, "calls.dropped", 2.0})
}

func TestAVariantAddsItsEventsAndOverrides(t *testing.T) {
	const text = small + `events: [{at: 1s, revoke: {}}]
variants:
  plain:
  slow: {set: {links.retune: 50ms, expect.calls.dropped: {max: 2}}, events: [{at: 2s, pause: {core: plane-1}}]}
  wrong: {set: {phones.golf.count: 1}}
`
	base := mustParse(t, text)
	equal(t, "the base", []any{base.Variants, len(base.Steps), base.Links.Retune}, []any{[]string{"plain", "slow", "wrong"}, 1, time.Duration(0)})
	slow := mustParse(t, string(mustParse(t, text, PickVariant("slow")).Text))
	equal(t, "a variant", []any{len(slow.Variants), len(slow.Steps), slow.Links.Retune, slow.Expect[0].Max}, []any{0, 2, 50 * time.Millisecond, 2.0})
	for name, want := range map[string]string{"wrong": "test.yaml:9: phones.golf.count", "fast": `--set: no variant is named "fast"`} {
		if _, err := Parse("test.yaml", []byte(text), PickVariant(name)); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%s: got %v, want %q", name, err, want)
		}
	}
}

func TestAxesCrossEveryVariant(t *testing.T) {
	const text = small + `axes:
  retune: {quick: {}, slow: {links.retune: 50ms, links.radio: 9ms}}
  radio: {near: {}, far: {links.radio: 25ms}}
variants: {plain: {}, own: {set: {links.retune: 7ms}}}
`
	equal(t, "the names", strings.Join(mustParse(t, text).Variants[:5], " "), "plain.quick.near plain.quick.far plain.slow.near plain.slow.far own.quick.near")
	for name, want := range map[string][2]time.Duration{"plain": {0, 4}, "plain.slow": {50, 9}, "plain.slow.far": {50, 25}, "own.slow.far": {7, 25}} {
		links := mustParse(t, string(mustParse(t, text, PickVariant(name)).Text)).Links
		equal(t, name, [2]time.Duration{links.Retune / time.Millisecond, links.Radio / time.Millisecond}, want)
	}
	for setting, want := range map[string]string{
		PickVariant("plain.far"): `the axis retune has no setting "far"`, PickVariant("plain.slow.far.x"): "no variant is named", "axes.radio={}": "has no settings",
	} {
		_, err := Parse("test.yaml", []byte(text), setting)
		if err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%s: got %v, want %q", setting, err, want)
		}
	}
}

func TestUnknownReportFieldGetsItsLine(t *testing.T) {
	err := mustParse(t, small+"expect:\n  calls.droped: {max: 0}").CheckExpect(func(field string) bool { return field == "calls.dropped" })
	if err == nil || !strings.Contains(err.Error(), `test.yaml:6: the report has no field "calls.droped"`) {
		t.Errorf("got %v", err)
	}
}

func TestAnchorsAndMergeKeys(t *testing.T) {
	p := mustParse(t, "federation: {planes: 2}\nrun_for: 1s\nphones:\n- &a {name: a, count: 5, at: plane-1}\n- {<<: *a, name: b}")
	equal(t, "phones", p.Phones, 10)
}

func FuzzParse(f *testing.F) {
	f.Add(small + "events: [{at: 1s, move: {from: planes, to: next, share: 30%}}, {when: {moved: 5%}, for: 1s, kill: {core: all, disk: old}}]")
	f.Add(small + "orbit: {speed: 20}\nexpect: {a: &x {max: 1}, b: *x}")
	f.Add(small + "random: {}")
	f.Fuzz(func(t *testing.T, text string) {
		if _, err := Parse("f.yaml", []byte(text)); err != nil && !strings.HasPrefix(err.Error(), "f.yaml:") {
			t.Errorf("the error does not name the file: %v", err)
		}
	})
}
