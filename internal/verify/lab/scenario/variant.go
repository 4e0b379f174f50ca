package scenario

import (
	"slices"
	"strings"
)

// variantKey is the key that picks one of a scenario's `variants`. `lab run --variant` overrides it.
const variantKey = "variant"

// PickVariant returns the override that picks a variant. The name may go on with a setting of each
// of the scenario's `axes`, after dots. An axis that it leaves out has its first setting.
func PickVariant(name string) string { return variantKey + "='" + name + "'" }

// variants lists the scenario's variants, each under every combination of its axes. If one is picked, it
// adds that one's events to the tree and applies its overrides, which leaves a scenario without variants.
func (r *reader) variants(root *node) {
	all, axes, picked := root.take("variants"), r.entries(root.take("axes")), root.child(variantKey)
	root.take(variantKey)
	r.Variants = r.namesIn(all)
	for _, axis := range axes {
		var crossed []string
		settings := r.namesIn(axis)
		if len(settings) == 0 {
			r.fail(axis, "the axis %s has no settings", axis.name)
			return
		}
		for _, name := range r.Variants {
			for _, setting := range settings {
				crossed = append(crossed, name+"."+setting)
			}
		}
		r.Variants = crossed
	}
	if picked != nil {
		r.pickVariant(root, all, axes, picked)
	}
}

// take removes a key from a map, and returns its value, which is empty if it had none.
func (n *node) take(name string) *node {
	taken := n.child(name)
	if taken == nil {
		return &node{}
	}
	n.items = slices.DeleteFunc(n.items, func(item *node) bool { return item == taken })
	return taken
}

func (r *reader) namesIn(n *node) (names []string) {
	for _, v := range r.entries(n) {
		if !groupPattern.MatchString(v.name) {
			r.fail(v, "the name %q must be letters, digits, hyphens and underscores", v.name)
		}
		names = append(names, v.name)
	}
	return names
}

func (r *reader) pickVariant(root, all *node, axes []*node, picked *node) {
	names := strings.Split(r.text(picked), ".")
	v := all.child(names[0])
	if v == nil || len(names) > 1+len(axes) {
		r.fail(picked, "no variant is named %q", picked.text)
		return
	}
	setAll := func(n *node) {
		for _, setting := range r.entries(n) {
			r.set(root, setting.name, setting)
		}
	}
	for i, axis := range axes {
		setting := axis.items[0]
		if 1+i < len(names) {
			setting = axis.child(names[1+i])
		}
		if setting == nil {
			r.fail(picked, "the axis %s has no setting %q", axis.name, names[1+i])
			return
		}
		setAll(setting)
	}
	r.read(v, fields{
		"events": func(n *node) {
			events := root.descend("events")
			events.items, events.kind = append(r.list(events), r.list(n)...), list
		},
		"set": setAll,
	})
}
