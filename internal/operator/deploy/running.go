package deploy

import (
	"debug/buildinfo"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"slices"

	"github.com/prometheus/procfs"
	"github.com/vishvananda/netlink"
	"golang.org/x/sys/unix"

	"baton/internal/model/session"
)

// Running is the process of a node, gateway or edge on this machine, whoever has started it.
type Running struct {
	PID     int
	Version string // of its binary

	files []string // what its descriptors lead to
}

// Find returns the process that has a node's UDP port, or nil if nothing has. It fails if that is not Baton, or is hidden from this user.
func (m *Machine) Find(id session.NodeID) (*Running, error) {
	proc, err := procfs.NewDefaultFS()
	if err != nil {
		return nil, err
	}
	sockets, err := proc.NetUDP()
	if err != nil {
		return nil, err
	}
	for _, s := range sockets {
		if addressOf(s.LocalAddr, s.LocalPort) == m.Topology.Node(id).Bound() {
			holder, err := holderOf(proc, s.Inode)
			if err != nil {
				return nil, fmt.Errorf("the port of %s: %w", m.Topology.NodeName(id), err)
			}
			return holder, nil
		}
	}
	return nil, nil
}

func addressOf(ip net.IP, port uint64) netip.AddrPort {
	address, _ := netip.AddrFromSlice(ip) // the kernel gives a whole address
	return netip.AddrPortFrom(address.Unmap(), uint16(port))
}

func socketFile(inode uint64) string { return fmt.Sprintf("socket:[%d]", inode) }

func holderOf(proc procfs.FS, socket uint64) (*Running, error) {
	all, err := proc.AllProcs()
	if err != nil {
		return nil, err
	}
	for _, p := range slices.Backward(all) {
		files, _ := p.FileDescriptorTargets() // it has ended, or is another user's
		if !slices.Contains(files, socketFile(socket)) {
			continue
		}
		r := &Running{PID: p.PID, files: files}
		r.Version, err = VersionOf(r.executable())
		return r, err
	}
	return nil, errHidden
}

// errHidden means that a port's process has just ended, or belongs to another user or container.
var errHidden = errors.New("this user cannot see the process that has it; run this as root")

// VersionOf returns the version of a Baton binary, and fails for any other file.
func VersionOf(executable string) (string, error) {
	build, err := buildinfo.ReadFile(executable)
	if err != nil || build.Path != "baton/cmd/baton" {
		return "", fmt.Errorf("%s is not a baton binary that can be read", executable)
	}
	return build.Main.Version, nil
}

func (r *Running) executable() string { return fmt.Sprintf("/proc/%d/exe", r.PID) }

// Runs reports whether the process was started from that very file. A binary that has been installed over it is another.
func (r *Running) Runs(executable string) bool { return SameFile(r.executable(), executable) }

// Listener returns the TCP address at which the process listens.
func (r *Running) Listener() (netip.AddrPort, error) {
	for _, family := range []uint8{unix.AF_INET, unix.AF_INET6} {
		sockets, err := netlink.SocketDiagTCP(family)
		if err != nil {
			return netip.AddrPort{}, err
		}
		for _, s := range sockets {
			if s.State == netlink.TCP_LISTEN && slices.Contains(r.files, socketFile(uint64(s.INode))) {
				return addressOf(s.ID.Source, uint64(s.ID.SourcePort)), nil
			}
		}
	}
	return netip.AddrPort{}, fmt.Errorf("process %d listens on no TCP port", r.PID)
}
