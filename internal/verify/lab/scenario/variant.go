package scenario

import "slices"

// variantKey is the key that picks one of a scenario's `variants`. `lab run --variant` overrides it.
const variantKey = "variant"

// PickVariant returns the override that picks a variant.
func PickVariant(name string) string { return variantKey + "='" + name + "'" }

// variants lists the scenario's variants. If one is picked, it adds that one's
// events to the tree and applies its overrides, which leaves a scenario without variants.
func (r *reader) variants(root *node) {
	all, picked := root.child("variants"), root.child(variantKey)
	root.items = slices.DeleteFunc(root.items, func(n *node) bool { return n == all || n == picked })
	if all == nil {
		all = &node{}
	}
	for _, v := range r.entries(all) {
		if !groupPattern.MatchString(v.name) {
			r.fail(v, "a variant's name, %q, must be letters, digits, hyphens and underscores", v.name)
		}
		r.Variants = append(r.Variants, v.name)
	}
	if picked == nil {
		return
	}
	v := all.child(r.text(picked))
	if v == nil {
		r.fail(picked, "no variant is named %q", picked.text)
		return
	}
	r.read(v, fields{
		"events": func(n *node) {
			events := root.descend("events")
			events.items, events.kind = append(r.list(events), r.list(n)...), list
		},
		"set": func(n *node) {
			for _, setting := range r.entries(n) {
				r.set(root, setting.name, setting)
			}
		},
	})
}
