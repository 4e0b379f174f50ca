package mono

import (
	"bytes"
	"debug/elf"
	"slices"
	"unsafe"

	"golang.org/x/sys/unix"
)

// The kernel maps code into every process that reads its clocks with no system call, in a fifth of the time. Go uses that only for its own clocks.

// vdsoGettime is the address of that clock_gettime, or zero.
var vdsoGettime = findInVDSO("__vdso_clock_gettime")

// readQuickly reports whether it could.
func readQuickly(clock uintptr, ts *unix.Timespec) bool {
	return vdsoGettime != 0 && callVDSO(vdsoGettime, clock, ts) == 0
}

//go:noescape
func callVDSO(function, clock uintptr, ts *unix.Timespec) int32

// findInVDSO returns zero if anything is amiss, since the system call gives the same answers.
func findInVDSO(name string) uintptr {
	const atSysinfoEhdr, mostBytes = 33, 1 << 20
	auxv, _ := unix.Auxv()
	at := slices.IndexFunc(auxv, func(pair [2]uintptr) bool { return pair[0] == atSysinfoEhdr })
	if at < 0 {
		return 0
	}
	// The image's length is not given, but only the parts that its headers name are read.
	base := auxv[at][1]
	file, err := elf.NewFile(bytes.NewReader(unsafe.Slice(*(**byte)(unsafe.Pointer(&base)), mostBytes)))
	if err != nil {
		return 0
	}
	symbols, _ := file.DynamicSymbols()
	symbol := slices.IndexFunc(symbols, func(s elf.Symbol) bool { return s.Name == name })
	load := slices.IndexFunc(file.Progs, func(p *elf.Prog) bool { return p.Type == elf.PT_LOAD })
	if symbol < 0 || load < 0 {
		return 0
	}
	return base + uintptr(symbols[symbol].Value+file.Progs[load].Off-file.Progs[load].Vaddr)
}
