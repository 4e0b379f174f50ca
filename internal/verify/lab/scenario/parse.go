package scenario

import (
	"math"
	"regexp"
	"slices"
	"strconv"
	"time"

	"baton/internal/base/yamlfile"
	"baton/internal/model/federation"
	"baton/internal/model/session"
)

// Limits of a scenario.
const (
	maxSubscribers = 1_000_000_000
	maxCoresOfKind = 2000
	maxAddresses   = 1<<28 - 2 // in all pools together
)

// Load reads a scenario file and compiles it. Each override is "path=value", such as "links.retune=30ms".
func Load(path string, overrides ...string) (*Plan, error) {
	text, err := yamlfile.ReadFile(path)
	if err != nil {
		return nil, err
	}
	return Parse(path, text, overrides...)
}

// Parse is Load for text in memory. Its errors begin "path:line:".
func Parse(path string, text []byte, overrides ...string) (*Plan, error) {
	// The ids of the cores that reshapes add follow the crowds', which only a compiled plan knows.
	p, err := parse(path, text, 2*maxCoresOfKind+maxCrowds+1, overrides)
	if err != nil || len(p.Federation.Added) == 0 {
		return p, err
	}
	return parse(path, text, session.CoreID(p.Federation.Cores()+len(p.Crowds)+1), overrides)
}

func parse(path string, text []byte, firstAdded session.CoreID, overrides []string) (*Plan, error) {
	r := reader{Scenario: &Scenario{Path: path, Text: text, Federation: Federation{FirstAdded: firstAdded}}}
	root := r.readTree(text)
	root.name = "a scenario"
	for _, setting := range overrides {
		r.override(root, setting)
	}
	r.variants(root)
	r.scenario(root)
	if r.err == nil && (len(overrides) > 0 || r.rewritten) {
		r.Text, r.err = yamlfile.Encode(root.plain())
	}
	if r.err != nil {
		return nil, r.err
	}
	return Compile(r.Scenario)
}

func (r *reader) scenario(root *node) {
	const ms = time.Millisecond
	r.Federation = Federation{Ground: 1, Replicas: 3, Gateways: 1, Lease: time.Minute, Spread: true, FirstAdded: r.Federation.FirstAdded}
	r.Links = Links{Radio: 4 * ms, Feeder: 25 * ms, Crosslink: 15 * ms, Terrestrial: 10 * ms, InPlane: 3 * ms, Jitter: ms}
	r.Sizing = Sizing{ShardFrames: 500_000, ShardSessions: 450_000, CrowdFrames: 150_000, CrowdPhones: 25_000}
	// These depend on other sections, wherever those stand in the file.
	later := func(*node) {}
	r.read(root, fields{
		"seed": into(&r.Seed, r.seed), "federation": r.federation, "links": r.links, "sizing": r.sizing,
		"subscribers": into(&r.Subscribers, r.between(1, maxSubscribers)), "run_for": into(&r.RunFor, r.atLeast(ms)),
		"texts_per_s": into(&r.TextsPerS, r.between(0, 1_000_000)), "paced": into(&r.Paced, r.flag), "pods": into(&r.Pods, r.between(1, maxPods)),
		"expect": r.expect, "orbit": later, "random": later, "phones": later, "events": later,
	}, "federation", "phones", "run_for")
	if r.err != nil {
		return
	}
	if n := root.child("orbit"); n != nil {
		r.orbit(n)
	}
	r.groups(root)
	r.checkPods(root)
	if n := root.child("random"); n != nil {
		r.random(n)
	}
	if events := root.child("events"); events != nil {
		for _, item := range r.list(events) {
			r.event(item)
		}
	}
}

func (r *reader) seed(n *node) uint64 {
	seed, err := strconv.ParseUint(r.text(n), 10, 64)
	if err != nil {
		r.fail(n, "seed: %q is not a whole number from 0 up", n.text)
	}
	return seed
}

func (r *reader) federation(n *node) {
	f := &r.Federation
	shards := r.between(1, federation.MaxShards)
	r.read(n, fields{
		"ground":   into(&f.Ground, r.between(1, maxCoresOfKind)),
		"planes":   into(&f.Planes, r.between(0, maxCoresOfKind)),
		"replicas": into(&f.Replicas, r.between(1, federation.MaxReplicas)),
		"gateways": into(&f.Gateways, r.between(1, federation.MaxReplicas)),
		"lease":    into(&f.Lease, r.atLeast(federation.MinLease)),
		"bundle": func(n *node) {
			f.Bundle = r.atLeast(time.Microsecond)(n)
			if f.Bundle > federation.MaxBundle {
				r.fail(n, "bundle: %v is more than the most, %v", f.Bundle, federation.MaxBundle)
			}
		},
		"capacity": func(n *node) {
			c, figure := &f.Capacity, r.between(1, federation.MaxCapacity)
			r.read(n, fields{
				"calls": into(&c.Calls, figure), "datagrams": into(&c.Datagrams, figure),
				"feeder_mbit": into(&c.FeederMbit, figure), "radio_mbit": into(&c.RadioMbit, figure),
			})
		},
		"spread":       into(&f.Spread, r.flag),
		"address_pool": into(&f.AddressPool, r.between(1, maxAddresses)),
		"transfer":     func(n *node) { f.ViaHome = oneOf(r, "prestaged", "via_home")(n) == "via_home" },
		"shards": func(n *node) {
			r.read(n, fields{"ground": into(&f.GroundShards, shards), "plane": into(&f.PlaneShards, shards)})
		},
	})
	if f.AddressPool*f.Ground > maxAddresses {
		r.fail(n.child("address_pool"), "address_pool: %d anchors with %d addresses each do not fit in IPv4", f.Ground, f.AddressPool)
	}
}

func (r *reader) links(n *node) {
	l := &r.Links
	r.read(n, fields{
		"radio": into(&l.Radio, r.duration), "feeder": into(&l.Feeder, r.duration), "crosslink": into(&l.Crosslink, r.duration),
		"terrestrial": into(&l.Terrestrial, r.duration), "in_plane": into(&l.InPlane, r.duration),
		"jitter": into(&l.Jitter, r.duration), "retune": into(&l.Retune, r.duration), "loss": into(&l.Loss, r.share),
	})
}

func (r *reader) sizing(n *node) {
	s, load := &r.Sizing, r.between(1, maxSubscribers)
	r.read(n, fields{
		"shard_frames": into(&s.ShardFrames, load), "shard_sessions": into(&s.ShardSessions, load),
		"crowd_frames": into(&s.CrowdFrames, load), "crowd_phones": into(&s.CrowdPhones, load),
	})
}

func (r *reader) expect(n *node) {
	for _, item := range r.entries(n) {
		b := Bound{Field: item.name, Min: math.Inf(-1), Max: math.Inf(1), line: item.line}
		r.read(item, fields{"min": into(&b.Min, r.number), "max": into(&b.Max, r.number)})
		if len(item.items) == 0 || b.Min > b.Max {
			r.fail(item, "%s needs a `min`, a `max`, or both with min at most max", item.name)
		}
		r.Expect = append(r.Expect, b)
	}
}

func (r *reader) groups(root *node) {
	var phones int
	for _, item := range r.list(root.child("phones")) {
		g := r.group(item)
		r.Groups = append(r.Groups, g)
		phones += g.Count * len(g.At)
		if phones > maxSubscribers {
			r.fail(item, "the groups have more than %d phones in all", maxSubscribers)
		}
	}
	switch {
	case phones == 0:
		r.fail(root.child("phones"), "phones needs at least one group")
	case r.Subscribers == 0:
		r.Subscribers = phones
	case r.Subscribers < phones:
		r.fail(root.child("subscribers"), "subscribers: %d are fewer than the %d phones", r.Subscribers, phones)
	}
}

// leastTalk is a spurt in 100 s.
const leastTalk = 0.01

var groupPattern = regexp.MustCompile(`^[\pL\pN][\pL\pN_ -]*$`)

func (r *reader) group(n *node) Group {
	g := Group{Attached: true, Access: Native, Homes: even(r.coresNamed(n, "ground")), line: n.line}
	n.name = "a group of phones"
	r.read(n, fields{
		"name": into(&g.Name, r.text), "count": into(&g.Count, r.between(1, maxSubscribers)), "at": into(&g.At, r.cores),
		"homes": into(&g.Homes, r.homes), "anchor": into(&g.Anchor, r.anchor), "attached": into(&g.Attached, r.flag),
		"calls": into(&g.Calls, r.share), "local_calls": into(&g.LocalCalls, r.share), "silent": into(&g.Silent, r.share),
		"data": into(&g.Data, r.share), "data_to_phone": into(&g.DataToPhone, r.share), "prepaid": into(&g.Prepaid, r.share),
		"access": into(&g.Access, oneOf(r, Native, NR)), "emergency": into(&g.Emergency, r.flag), "ims": into(&g.IMS, r.flag),
		"batched": func(n *node) { g.Unbatched = !r.flag(n) }, "conditional": into(&g.Conditional, r.duration),
		"talk": func(n *node) {
			g.Talk = r.share(n)
			if g.Talk.Fraction() < leastTalk {
				r.fail(n, "talk: the least is %v%%", 100*leastTalk)
			}
		},
	}, "name", "count", "at")
	switch {
	case !groupPattern.MatchString(g.Name):
		r.fail(n, "name: %q must be letters, digits, hyphens and underscores", g.Name)
	case r.groupNamed(g.Name) >= 0:
		r.fail(n, "two groups are named %q", g.Name)
	case g.Calls+g.LocalCalls+g.Silent > Whole:
		r.fail(n, "calls, local_calls and silent exclude one another, and add up to more than 100%% in %q", g.Name)
	case g.Access != NR && (g.Unbatched || g.Conditional > 0):
		r.fail(n, "`batched` and `conditional` are of gNBs, so %q needs `access: nr`", g.Name)
	case g.IMS && (g.Access != NR || g.Emergency):
		r.fail(n, "`ims` is for ordinary calls of standard UEs, so %q needs `access: nr`, and no `emergency`", g.Name)
	case g.Emergency && g.LocalCalls+g.Data > 0:
		r.fail(n, "the emergency callers of %q have no credit, and so no data and no local calls", g.Name)
	case g.Emergency:
		g.Prepaid = Whole
	}
	return g
}

func (r *reader) groupNamed(name string) int {
	return slices.IndexFunc(r.Groups, func(g Group) bool { return g.Name == name })
}

func (r *reader) homes(n *node) []Weight {
	homes := r.weights(n)
	for _, h := range homes {
		if !r.Federation.IsGround(h.Core) {
			r.fail(n, "%s: %s is not a ground core", n.name, r.Federation.CoreName(h.Core))
		}
	}
	return homes
}

func (r *reader) anchor(n *node) session.CoreID {
	cores := r.homes(n)
	if len(cores) != 1 {
		r.fail(n, "anchor must be one ground core")
	}
	return cores[0].Core
}
