package host

import (
	"fmt"

	"baton/internal/base/shm"
)

// mostSlateBytes is two million counts.
const mostSlateBytes = 64 << 20

// slate opens the memory in which the node keeps its unsaved counts. Its name has the format of its slots.
func (g Gateway) slate() (*shm.File, error) {
	path, err := shm.Path(g.File, g.Credentials.Authority.RawSubjectPublicKeyInfo, fmt.Sprintf("%v.counts1", g.Credentials.Node))
	if err != nil {
		return nil, err
	}
	return shm.Open(path, mostSlateBytes)
}
