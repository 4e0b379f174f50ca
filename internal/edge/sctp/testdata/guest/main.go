// Guest runs on a kernel that has SCTP. It is a gNB on the kernel's SCTP, first of an edge on its own machine, and then of the host.
package main

import (
	"errors"
	"fmt"
	"io"
	"log"
	"math"
	"net/netip"
	"os/exec"
	"slices"
	"time"

	"golang.org/x/sys/unix"

	"baton/internal/base/mono"
	"baton/internal/edge/sctp"
	"baton/internal/edge/sctp/assoc"
)

func main() {
	besideTheKernel(netip.MustParseAddrPort("198.51.100.2:38412"))
	fmt.Println("the host's association ended with:", echo(netip.MustParseAddrPort("198.51.100.1:38412")))
}

// besideTheKernel shows that this kernel says nothing while a Link's sockets are open, read or not, and what it does once they are closed.
func besideTheKernel(at netip.AddrPort) {
	link, err := sctp.Open(sctp.Address{AddrPort: at})
	if err != nil {
		log.Fatal(err)
	}
	ended := make(chan error, 1)
	go func() { ended <- echo(at) }()
	e, echoed := assoc.NewEndpoint(mono.Now(), at.Port(), [32]byte{1}, time.Minute), 0
	var a *assoc.Association
	for ; echoed < 3 && len(ended) == 0; time.Sleep(time.Millisecond) {
		link.Read(math.MaxInt, func(way netip.AddrPort, packet []byte) {
			if made := e.Receive(mono.Now(), way, packet, func(netip.Addr) bool { return true }); made != nil {
				a = made
				_ = a.Write(assoc.Message{Data: make([]byte, 20_000)})
			}
		})
		var pause time.Duration
		if a != nil {
			if m, ok := a.Read(); ok {
				echoed, pause, _ = echoed+1, 500*time.Millisecond, a.Write(m)
			}
		}
		e.Flush(mono.Now(), link.Send)
		time.Sleep(pause) // in which the gNB sends, and repeats itself
	}
	fmt.Println("echoes beside the kernel:", echoed)
	_ = link.Close()
	fmt.Println("without its sockets:", <-ended)
}

// echo makes an association from all of this machine's addresses, and sends back what comes. At "move" it turns to its second address.
func echo(to netip.AddrPort) error {
	const optionInit, optionNoDelay, optionEvents = 2, 3, 11 // of <linux/sctp.h>
	fd, err := unix.Socket(unix.AF_INET, unix.SOCK_STREAM, unix.IPPROTO_SCTP)
	if err != nil {
		return err
	}
	err = errors.Join(
		unix.SetsockoptString(fd, unix.IPPROTO_SCTP, optionInit, "\x10\x00\x10\x00\x00\x00\x00\x00"), // 16 streams each way
		unix.SetsockoptInt(fd, unix.IPPROTO_SCTP, optionNoDelay, 1),
		unix.SetsockoptByte(fd, unix.IPPROTO_SCTP, optionEvents, 1), // each message's stream and PPID, in the form that sendmsg takes
		unix.Connect(fd, &unix.SockaddrInet4{Addr: to.Addr().As4(), Port: int(to.Port())}))
	var message []byte
	for part, control := make([]byte, assoc.MaxMessage), make([]byte, 64); err == nil || errors.Is(err, unix.EINTR); {
		var n, controlBytes, flags int
		if n, controlBytes, flags, _, err = unix.Recvmsg(fd, part, control, 0); err != nil {
			continue
		} else if n == 0 {
			return io.EOF
		}
		if message = slices.Concat(message, part[:n]); flags&unix.MSG_EOR != 0 {
			if string(message) == "move" && exec.Command("/busybox", "ip", "route", "add", to.Addr().String(), "dev", "eth0", "src", "198.51.100.3").Run() != nil {
				log.Fatal("it cannot move to its second address")
			}
			err, message = unix.Sendmsg(fd, message, control[:controlBytes], nil, unix.MSG_NOSIGNAL), nil
		}
	}
	return err
}
