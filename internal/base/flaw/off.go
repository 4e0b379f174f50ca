//go:build !flaws

package flaw

// On reports whether the safeguard is switched off.
func On(Flaw) bool { return false }
