package addresses

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"os/exec"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

const (
	// holdPatience covers a keeper that is starting on a busy machine, or is shutting associations down.
	holdPatience = 5 * time.Second
	retryEvery   = 2 * time.Millisecond
	// A keeper that has been killed is replaced after replaceAfter.
	replaceAfter = 200 * time.Millisecond
	mostSockets  = 8
)

// hold is a process's share in the sockets of a keeper.
type hold struct {
	sockets   []int    // the caller's to close, after stopGuarding
	door      int      // the keeper's listening socket
	arguments []string // the keeper's
	keeper    *net.UnixConn

	cancel  context.CancelFunc
	guarded chan struct{}
}

// takeHold has the sockets from the keeper of that name. If there is none, it opens them and starts one.
func takeHold(name string, arguments []string, open func() ([]int, error)) (*hold, error) {
	h := &hold{arguments: arguments}
	door := fmt.Sprintf("@baton-keeper-%.12x", sha256.Sum256([]byte(name)))
	for giveUp, rung := time.Now().Add(holdPatience), false; ; time.Sleep(retryEvery) {
		err := h.openDoor(door)
		if err == nil {
			if h.sockets, err = open(); err == nil {
				err = h.startKeeper()
			}
			if err != nil {
				err = errors.Join(err, unix.Close(h.door))
				if rung = errors.Is(err, unix.EADDRINUSE) && (rung || ringBell(arguments)); rung && time.Now().Before(giveUp) {
					continue
				}
				return nil, err
			}
		} else if errors.Is(err, unix.EADDRINUSE) {
			err = h.ask(door, giveUp)
		}
		keeperHasLeft := errors.Is(err, unix.ECONNREFUSED) || errors.Is(err, unix.ECONNRESET) || errors.Is(err, io.EOF)
		switch {
		case err == nil:
			h.guard()
			return h, nil
		case !keeperHasLeft || time.Now().After(giveUp):
			return nil, fmt.Errorf("`baton %s` holds the edge's sockets, and does not hand them over: %w", KeeperCommand, err)
		}
	}
}

// openDoor binds a name of the network namespace's, which is free again once no process has it.
func (h *hold) openDoor(name string) (err error) {
	if h.door, err = unix.Socket(unix.AF_UNIX, unix.SOCK_SEQPACKET|unix.SOCK_CLOEXEC|unix.SOCK_NONBLOCK, 0); err != nil {
		return err
	}
	if err = unix.Bind(h.door, &unix.SockaddrUnix{Name: name}); err == nil {
		err = unix.Listen(h.door, mostSockets)
	}
	if err != nil {
		return errors.Join(err, unix.Close(h.door))
	}
	return nil
}

func (h *hold) ask(door string, giveUp time.Time) (err error) {
	if h.keeper, err = net.DialUnix("unixpacket", nil, &net.UnixAddr{Name: door}); err != nil {
		return err
	}
	if err = errors.Join(checkSameUser(h.keeper), h.keeper.SetReadDeadline(giveUp)); err == nil {
		h.door, h.sockets, err = receiveSockets(h.keeper)
	}
	if err != nil {
		return errors.Join(err, h.keeper.Close())
	}
	return h.keeper.SetReadDeadline(time.Time{})
}

// startKeeper does not wait for it: the sockets are held from the moment that they are sent.
func (h *hold) startKeeper() (err error) {
	ends, err := unix.Socketpair(unix.AF_UNIX, unix.SOCK_SEQPACKET|unix.SOCK_CLOEXEC, 0)
	if err != nil {
		return err
	}
	theirs := os.NewFile(uintptr(ends[1]), "keeper")
	defer func() { err = errors.Join(err, theirs.Close()) }()
	own, err := connOf(os.NewFile(uintptr(ends[0]), "keeper"))
	if err != nil {
		return err
	}
	cmd := &exec.Cmd{
		Path: "/proc/self/exe", Args: append([]string{os.Args[0], KeeperCommand}, h.arguments...),
		Dir: "/", Stdin: theirs, SysProcAttr: &syscall.SysProcAttr{Setsid: true},
	}
	if err = sendSockets(own, h.door, h.sockets); err == nil {
		err = cmd.Start()
	}
	if err != nil {
		return errors.Join(fmt.Errorf("starting `baton %s`: %w", KeeperCommand, err), own.Close())
	}
	go func() { _ = cmd.Wait() }() // guard hears of its end
	h.keeper = own
	return nil
}

// guard replaces the keeper whenever it is killed.
func (h *hold) guard() {
	ctx, cancel := context.WithCancel(context.Background())
	h.cancel, h.guarded = cancel, make(chan struct{})
	go func() {
		defer close(h.guarded)
		for {
			keeper, interrupted := h.keeper, make(chan struct{})
			stop := context.AfterFunc(ctx, func() {
				_ = keeper.SetReadDeadline(time.Now()) // it is open
				close(interrupted)
			})
			_, _ = keeper.Read(make([]byte, 1)) // it sends nothing more
			if !stop() {
				<-interrupted
			}
			select {
			case <-ctx.Done():
				return
			case <-time.After(replaceAfter):
			}
			if h.startKeeper() == nil {
				_ = keeper.Close() // its other end has gone
			}
		}
	}()
}

// stopGuarding and release take a nil hold.
func (h *hold) stopGuarding() {
	if h != nil {
		h.cancel()
		<-h.guarded
	}
}

// release follows the closing of the sockets.
func (h *hold) release(p Parting) error {
	if h == nil {
		return nil
	}
	err := errors.Join(unix.Close(h.door), h.keeper.SetDeadline(time.Now().Add(holdPatience)))
	if _, gone := h.keeper.Write(p.code()); gone == nil && !p.Awaited {
		_, _ = h.keeper.Read(make([]byte, 1)) // until it hangs up
	}
	return errors.Join(err, h.keeper.Close())
}

func (p Parting) code() []byte {
	if p.Awaited {
		return append([]byte{1}, p.Outline...)
	}
	return append([]byte{0}, p.Outline...)
}

// connOf closes the file.
func connOf(file *os.File) (*net.UnixConn, error) {
	conn, err := net.FileConn(file)
	if err = errors.Join(err, file.Close()); err != nil {
		return nil, err
	}
	local, is := conn.(*net.UnixConn)
	if !is {
		return nil, errors.Join(unix.ENOTSOCK, conn.Close())
	}
	return local, nil
}

// checkSameUser is needed since the door has no file, and so no permissions.
func checkSameUser(conn *net.UnixConn) error {
	raw, err := conn.SyscallConn()
	if err != nil {
		return err
	}
	var peer *unix.Ucred
	var unknown error
	err = raw.Control(func(fd uintptr) { peer, unknown = unix.GetsockoptUcred(int(fd), unix.SOL_SOCKET, unix.SO_PEERCRED) })
	if err = errors.Join(err, unknown); err == nil && int(peer.Uid) != os.Geteuid() {
		return fmt.Errorf("it is run by user %d", peer.Uid)
	}
	return err
}

func sendSockets(to *net.UnixConn, door int, sockets []int) error {
	_, _, err := to.WriteMsgUnix([]byte{0}, unix.UnixRights(append([]int{door}, sockets...)...), nil)
	return err
}

func receiveSockets(from *net.UnixConn) (door int, sockets []int, err error) {
	control := make([]byte, unix.CmsgSpace(4*mostSockets))
	_, n, _, _, err := from.ReadMsgUnix(make([]byte, 1), control)
	if err != nil {
		return -1, nil, err
	}
	messages, err := unix.ParseSocketControlMessage(control[:n])
	if err == nil && len(messages) == 1 {
		sockets, err = unix.ParseUnixRights(&messages[0])
	}
	if len(sockets) < 2 {
		return -1, nil, errors.Join(errors.New("no sockets came"), err)
	}
	return sockets[0], sockets[1:], nil
}
