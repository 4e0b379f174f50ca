package durable

import (
	"os"
	"path/filepath"
	"testing"

	"golang.org/x/sys/unix"
)

func TestAReplacedFileKeepsItsOwnerAndGroup(t *testing.T) {
	if os.Geteuid() != 0 {
		t.Skip("only root can give a file away")
	}
	path := filepath.Join(t.TempDir(), "file")
	var st unix.Stat_t
	for _, err := range []error{WriteFile(path, nil, 0o640), os.Chown(path, 7, 8), WriteFile(path, []byte("new"), 0o644), unix.Stat(path, &st)} {
		if err != nil {
			t.Fatal(err)
		}
	}
	if st.Uid != 7 || st.Gid != 8 || st.Size != 3 {
		t.Errorf("it is %d:%d, with %d bytes", st.Uid, st.Gid, st.Size)
	}
}
