//go:build flaws

package flaw

import "os"

var chosen = Flaw(os.Getenv("BATON_FLAW"))

// On reports whether the safeguard is switched off.
func On(f Flaw) bool { return f == chosen }
