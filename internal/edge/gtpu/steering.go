package gtpu

import (
	"golang.org/x/sys/unix"

	"baton/internal/base/udp"
)

// Forwarding is set in the TEID of each forwarding tunnel that ends at an edge, and in no other of its TEIDs.
const Forwarding = 1 << 31

// longestRun is the most datagrams that a network card joins.
const longestRun = 64

// Evidence picks what a bill depends on: forwarded packets, Echo and Error Indications. A flood of uplink must not displace those.
//
// The kernel steers a run of datagrams as one, so the program looks at each. A load beyond the last ends it with 0.
func Evidence() (program udp.Steering) {
	const typeShift = 24 // in the word that has a datagram's type, its length and the first octet of its TEID
	load := unix.SockFilter{Code: unix.BPF_LD | unix.BPF_W | unix.BPF_IND, K: 1}
	pick := unix.SockFilter{Code: unix.BPF_RET | unix.BPF_K, K: 1}
	program = udp.Steering{{Code: unix.BPF_LDX | unix.BPF_IMM}}
	for range longestRun {
		program = append(program, udp.Steering{
			load,
			{Code: unix.BPF_JMP | unix.BPF_JGE | unix.BPF_K, K: uint32(ErrorIndication+1) << typeShift, Jf: 2},
			{Code: unix.BPF_JMP | unix.BPF_JGE | unix.BPF_K, K: uint32(GPDU) << typeShift, Jf: 2},
			{Code: unix.BPF_JMP | unix.BPF_JSET | unix.BPF_K, K: Forwarding >> 24, Jf: 1},
			pick,
			{Code: unix.BPF_ALU | unix.BPF_RSH | unix.BPF_K, K: 8},
			{Code: unix.BPF_ALU | unix.BPF_AND | unix.BPF_K, K: 0xffff},
			{Code: unix.BPF_ALU | unix.BPF_ADD | unix.BPF_K, K: headerLen},
			{Code: unix.BPF_ALU | unix.BPF_ADD | unix.BPF_X},
			{Code: unix.BPF_MISC | unix.BPF_TAX},
		}...)
	}
	return append(program, load, pick) // a sender on this machine can make a longer run
}
