package addresses

import (
	"context"
	"errors"
	"fmt"
	"math"
	"net"
	"net/netip"
	"os"
	"strings"
	"time"

	"golang.org/x/sys/unix"

	"baton/internal/base/mono"
	"baton/internal/edge/sctp"
	"baton/internal/edge/sctp/assoc"
)

// A kernel answers a packet for a closed socket with ABORT or ICMP, and either ends a gNB's association. So a second process, the
// keeper, holds N2's sockets. Packets wait there for the edge's next process, to which it hands the sockets.

const (
	// KeeperCommand is the argument with which this program must run Keep.
	KeeperCommand = "keep-sockets"
	// KeptFor is how long a keeper waits for the edge's next process: as long as an edge waits for a silent gNB.
	KeptFor = assoc.Patience
	// shutdownFor is how long it then waits for the gNBs to finish their shutdown.
	shutdownFor = time.Second
	// mostPartingBytes holds the outline of all associations.
	mostPartingBytes = 1 << 18
)

// departure is the end of a process's hold.
type departure struct {
	Parting
	holder *net.UnixConn
}

// Keep is the keeper's program. It has its sockets from its standard input. Its arguments are N2's address and UDP port, if
// they are N2's. Once ctx has ended it awaits no further process.
func Keep(ctx context.Context, arguments []string) error {
	first, err := connOf(os.Stdin)
	if err != nil {
		return fmt.Errorf("only an edge starts this command: %w", err)
	}
	door, sockets, err := receiveSockets(first)
	if err != nil {
		return err
	}
	file := os.NewFile(uintptr(door), "door")
	listener, err := net.FileListener(file)
	if err != nil {
		return err
	}
	last := serve(ctx, listener.(*net.UnixListener), first, door, sockets, arguments)
	if len(last.Outline) > 0 {
		err = shutDown(arguments, sockets[1:], last.Outline)
	}
	// In this order, so that whoever finds the keeper gone finds the addresses free.
	for _, socket := range sockets {
		err = errors.Join(err, unix.Close(socket))
	}
	return errors.Join(err, listener.Close(), file.Close(), last.holder.Close())
}

// serve hands out the sockets until no process holds them, and none is awaited. It returns the last one's departure.
func serve(ctx context.Context, listener *net.UnixListener, first *net.UnixConn, door int, sockets []int, arguments []string) (last departure) {
	arrivals, departures := make(chan *net.UnixConn), make(chan departure)
	go func() {
		for holder, err := listener.AcceptUnix(); !errors.Is(err, net.ErrClosed); holder, err = listener.AcceptUnix() {
			if err != nil {
				time.Sleep(retryEvery)
			} else if checkSameUser(holder) != nil {
				_ = holder.Close() // it has been given nothing
			} else {
				arrivals <- holder
			}
		}
	}()
	watch := func(holder *net.UnixConn) {
		word, p := make([]byte, mostPartingBytes), Parting{Awaited: len(arguments) > 0}
		if n, _ := holder.Read(word); n > 0 {
			p = Parting{Outline: word[1:n], Awaited: word[0] != 0}
		}
		departures <- departure{p, holder}
	}
	go watch(first)
	var abandoned <-chan struct{}
	var closeBell, stopStandingIn func()
	for holders := 1; ; {
		select {
		case holder := <-arrivals:
			if holders++; holders == 1 {
				_ = last.holder.Close() // it has left
				closeBell()
				stopStandingIn()
			}
			_ = sendSockets(holder, door, sockets) // if it has gone, watch says so
			abandoned = nil
			go watch(holder)
		case last = <-departures:
			if holders--; holders > 0 {
				_ = last.holder.Close() // it may be waiting for that
			} else if !last.Awaited {
				return last
			} else {
				awaited, cancel := context.WithCancel(ctx)
				time.AfterFunc(KeptFor, cancel)
				abandoned, closeBell, stopStandingIn = awaited.Done(), openBell(arguments, cancel), standIn(arguments, sockets)
			}
		case <-abandoned:
			stopStandingIn()
			return last
		}
	}
}

// A keeper that only waits has a bell. Another edge that is given the same N2, as in a restored federation, rings that to have it let go.
func bellOf(arguments []string) *net.UnixAddr {
	return &net.UnixAddr{Name: "@baton-keeper " + strings.Join(arguments, " ")}
}

func openBell(arguments []string, letGo func()) (closeBell func()) {
	bell, err := net.ListenUnix("unixpacket", bellOf(arguments))
	if err != nil {
		return func() {} // the other edge must then wait
	}
	go func() {
		for caller, err := bell.AcceptUnix(); err == nil; caller, err = bell.AcceptUnix() {
			if checkSameUser(caller) == nil {
				letGo()
			}
			_ = caller.Close() // it expects nothing
		}
	}()
	return func() { _ = bell.Close() } // it has nothing to flush
}

// ringBell reports whether a keeper was waiting.
func ringBell(arguments []string) bool {
	bell, err := net.DialUnix("unixpacket", nil, bellOf(arguments))
	return err == nil && bell.Close() == nil
}

// addressIn returns N2's, from a keeper's arguments.
func addressIn(arguments []string) (at sctp.Address, err error) {
	var address string
	if _, err = fmt.Sscan(strings.Join(arguments, " "), &address, &at.UDPPort); err == nil {
		at.AddrPort, err = netip.ParseAddrPort(address)
	}
	return at, err
}

// shutDown ends the associations of an edge that has stopped for good.
func shutDown(arguments []string, sockets []int, outline []byte) error {
	at, err := addressIn(arguments)
	endpoint := assoc.ShutdownOutline(mono.Now(), outline)
	if err != nil || endpoint == nil {
		return err
	}
	link := sctp.Adopt(at, sockets)
	for giveUp := mono.Now().Add(shutdownFor); len(endpoint.Associations()) > 0 && mono.Now() < giveUp; time.Sleep(retryEvery) {
		link.Read(math.MaxInt16, func(way netip.AddrPort, packet []byte) { endpoint.Receive(mono.Now(), way, packet, nil) })
		endpoint.Flush(mono.Now(), link.Send)
	}
	return nil
}
