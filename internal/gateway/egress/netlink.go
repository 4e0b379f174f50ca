package egress

import (
	"encoding/binary"
	"errors"
	"syscall"

	"golang.org/x/sys/unix"
)

var be, native = binary.BigEndian, binary.NativeEndian

// socket is a netlink socket for the packet loop. The kernel answers a request before the call that sends it returns,
// so nothing here waits, and nothing allocates the 64 KiB that the netlink libraries take for each answer.
type socket struct {
	fd      int
	request []byte
	room    [8 << 10]byte
}

func openSocket(protocol int) (*socket, error) {
	fd, err := unix.Socket(unix.AF_NETLINK, unix.SOCK_RAW|unix.SOCK_CLOEXEC|unix.SOCK_NONBLOCK, protocol)
	if err != nil {
		return nil, err
	}
	return &socket{fd: fd}, nil
}

func (s *socket) close() error {
	if s == nil {
		return nil
	}
	return unix.Close(s.fd)
}

// begin starts a request, with the fixed header of its kind.
func (s *socket) begin(kind, flags uint16, header ...byte) {
	s.request = append(s.request[:0], make([]byte, unix.SizeofNlMsghdr)...)
	native.PutUint16(s.request[4:], kind)
	native.PutUint16(s.request[6:], unix.NLM_F_REQUEST|flags)
	s.request = append(s.request, header...)
}

// attribute adds one to the request.
func (s *socket) attribute(kind uint16, value ...byte) {
	s.request = native.AppendUint16(s.request, uint16(unix.SizeofRtAttr+len(value)))
	s.request = native.AppendUint16(s.request, kind)
	s.request = append(s.request, value...)
	s.request = append(s.request, make([]byte, -len(value)&3)...)
}

// exchange sends the request, and returns the body of its answer, which is valid until the next call.
func (s *socket) exchange() ([]byte, error) {
	native.PutUint32(s.request, uint32(len(s.request)))
	if _, err := unix.Write(s.fd, s.request); err != nil {
		return nil, err
	}
	answers, err := s.receive()
	if err != nil {
		return nil, err
	}
	if answers[0].Header.Type != unix.NLMSG_ERROR {
		return answers[0].Data, nil
	}
	if code := int32(native.Uint32(answers[0].Data)); code != 0 {
		return nil, unix.Errno(-code)
	}
	return nil, nil
}

// receive returns the messages of the next datagram, at least one, or EAGAIN.
func (s *socket) receive() ([]syscall.NetlinkMessage, error) {
	n, err := unix.Read(s.fd, s.room[:])
	if err != nil {
		return nil, err
	}
	messages, err := syscall.ParseNetlinkMessage(s.room[:n])
	if err == nil && len(messages) == 0 {
		err = errors.New("the kernel's answer is empty")
	}
	return messages, err
}

// find returns the value of the first of some attributes that is of a kind, or nil.
func find(attributes []byte, kind uint16) []byte {
	for len(attributes) >= unix.SizeofRtAttr {
		length := int(native.Uint16(attributes))
		if length < unix.SizeofRtAttr || length > len(attributes) {
			break
		}
		if native.Uint16(attributes[2:]) == kind {
			return attributes[unix.SizeofRtAttr:length]
		}
		attributes = attributes[min(length+-length&3, len(attributes)):]
	}
	return nil
}

// link returns an interface's name, and whether it has a carrier. Unlike netlink, these calls take no lock that a change of routes holds.
func (s *socket) link(index uint32) (name string, running bool) {
	var request unix.Ifreq
	request.SetUint32(index)
	if unix.IoctlIfreq(s.fd, unix.SIOCGIFNAME, &request) != nil || unix.IoctlIfreq(s.fd, unix.SIOCGIFFLAGS, &request) != nil {
		return "an interface that is gone", false
	}
	return request.Name(), request.Uint16()&unix.IFF_RUNNING != 0
}
