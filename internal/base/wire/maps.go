package wire

import "slices"

// Map codes a map in the order of its keys, each value with code. It reads into one that is empty or nil.
func Map[K Integer, V any](c *Codec, m *map[K]V, code func(*V, *Codec)) {
	keys := make([]K, 0, len(*m))
	for key := range *m {
		keys = append(keys, key)
	}
	slices.Sort(keys)
	List(c, &keys, func(key *K, c *Codec) {
		Int(c, key)
		value := (*m)[*key]
		code(&value, c)
		if !c.Reading() {
			return
		}
		if *m == nil {
			*m = map[K]V{}
		}
		(*m)[*key] = value
	})
}
