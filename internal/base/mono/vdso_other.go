//go:build !amd64

package mono

import "golang.org/x/sys/unix"

func readQuickly(uintptr, *unix.Timespec) bool { return false }
