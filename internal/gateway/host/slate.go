package host

import (
	"errors"
	"fmt"

	"baton/internal/base/mono"
	"baton/internal/base/shm"
	"baton/internal/tun"
)

// mostSlateBytes is three million counts, of which a million may be earlier values.
const mostSlateBytes = 96 << 20

// slate is the memory in which a node keeps its unsaved counts, and the kernel its last writes.
type slate struct{ counts, writes *shm.File }

// openSlate opens both files. Their names have their formats.
func (g Gateway) openSlate() (*slate, error) {
	counts, err := g.openShared("counts1", mostSlateBytes)
	if err != nil {
		return nil, err
	}
	writes, err := g.openShared("writes1", tun.RingBytes(maxLanes))
	if err != nil {
		return nil, errors.Join(err, counts.Close(false))
	}
	for grown := true; grown; {
		grown = writes.Grow()
	}
	return &slate{counts, writes}, nil
}

func (g Gateway) openShared(format string, mostBytes int) (*shm.File, error) {
	path, err := shm.Path(g.File, g.Credentials.Authority.RawSubjectPublicKeyInfo, fmt.Sprintf("%v.%s", g.Credentials.Node, format))
	if err != nil {
		return nil, err
	}
	return shm.Open(path, mostBytes)
}

func (s *slate) close(remove bool) error {
	return errors.Join(s.writes.Close(true), s.counts.Close(remove))
}

// keepCountsOn takes over what the last process has left on a slate, and keeps this one's counts there.
func (d *door) keepCountsOn(s *slate) {
	left := d.KeepCountsIn(mono.Now(), s.counts, tun.LastWrites(s.writes.Bytes())...)
	if left > 0 {
		d.config.Log.Printf("it hands in the counts that its last process left unsaved: %d", left)
	}
	if err := d.device.RecordWritesIn(s.writes.Bytes()); err != nil {
		d.config.Log.Printf("if it is killed, the packet that it is writing may go unbilled: %v", err)
	}
}
