package sctp

import (
	"bytes"
	"cmp"
	"fmt"
	"io"
	"io/fs"
	"math/rand/v2"
	"net"
	"net/netip"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"strings"
	"testing"

	"golang.org/x/sys/unix"
)

// These tests have another implementation at the other end.

func run(t *testing.T, dir, script string) {
	t.Helper()
	cmd := exec.CommandContext(t.Context(), "sh", "-ec", script)
	cmd.Env = append(os.Environ(), "D="+dir)
	if out, err := cmd.CombinedOutput(); err != nil {
		t.Fatalf("%s: %v\n%s", script, err, out)
	}
}

func need(t *testing.T, programs ...string) {
	for _, program := range programs {
		if _, err := exec.LookPath(program); err != nil {
			t.Skip(err)
		}
	}
}

// start returns a function that waits for the program, and gives all that it printed.
func start(t *testing.T, program string, args ...string) (wait func() (string, error)) {
	var out bytes.Buffer
	cmd := exec.CommandContext(t.Context(), program, args...)
	cmd.Stdout, cmd.Stderr = &out, &out
	if err := cmd.Start(); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() {
		_ = cmd.Wait()
		if t.Failed() {
			t.Log(out.String())
		}
	})
	return func() (string, error) {
		err := cmd.Wait()
		return out.String(), err
	}
}

// ownNetwork puts the test's sockets and programs in a network namespace of their own.
func ownNetwork(t *testing.T) {
	need(t, "ip")
	runtime.LockOSThread() // for good, so that the thread and its network end with the test
	if err := unix.Unshare(unix.CLONE_NEWNET); err != nil {
		t.Skip(err)
	}
	run(t, "", "ip link set lo up")
}

// TestWithLibusrsctp has loss, reordering and takeovers.
func TestWithLibusrsctp(t *testing.T) {
	need(t, "gcc")
	if _, err := os.Stat("/usr/include/usrsctp.h"); err != nil {
		t.Skip(err)
	}
	t.Parallel()
	dir := t.TempDir()
	run(t, dir, `gcc -o "$D/peer" testdata/usrsctp.c -lusrsctp`)
	ownNetwork(t) // as root, libusrsctp would abort the SCTP in IP of every other test
	at := Address{netip.AddrPortFrom(loopback, testPort), 9899}
	s := serve(t, at)
	s.dice = rand.New(rand.NewPCG(1, 0))
	wait := start(t, filepath.Join(dir, "peer"), at.Addr().String(), fmt.Sprint(at.Port()), "9900", fmt.Sprint(at.UDPPort), "200")
	s.accept()
	s.checkEcho(200)
	s.dice = nil
	s.awaitEnd(io.EOF)
	if s.takeovers == 0 {
		t.Error("there was no takeover")
	}
	if _, err := wait(); err != nil {
		t.Error(err)
	}
}

// guestModules are in the order in which they need each other. A kernel that has one built in has no file for it.
var guestModules = strings.Fields(`virtio_ring virtio virtio_pci_modern_dev virtio_pci_legacy_dev virtio_pci failover net_failover virtio_net
	crc32c_generic libcrc32c udp_tunnel ip6_udp_tunnel sctp`)

// TestWithLinux has a gNB with two addresses on Linux's SCTP, with loss, reordering and takeovers. It also runs a Link beside that kernel.
// It boots Debian's cloud kernel, from where that is installed or from a package unpacked in $BATON_KERNEL_ROOT.
func TestWithLinux(t *testing.T) {
	need(t, "qemu-system-x86_64", "busybox")
	root := cmp.Or(os.Getenv("BATON_KERNEL_ROOT"), "/")
	kernels, _ := filepath.Glob(filepath.Join(root, "boot/vmlinuz-*-cloud-amd64"))
	if len(kernels) == 0 || os.Geteuid() != 0 || runtime.GOARCH != "amd64" {
		t.Skip("it needs root, and Debian's linux-image-cloud-amd64")
	}
	t.Parallel()
	dir := t.TempDir()
	packGuest(t, dir, filepath.Join(root, "lib/modules", strings.TrimPrefix(filepath.Base(kernels[0]), "vmlinuz-")))

	ownNetwork(t)
	run(t, dir, "ip tuntap add tap0 mode tap; ip address add 198.51.100.1/24 dev tap0; ip link set tap0 up")
	s := serve(t, Address{AddrPort: netip.MustParseAddrPort("198.51.100.1:38412")})
	wait := start(t, "qemu-system-x86_64", "-m", "256", "-nographic", "-no-reboot", "-kernel", kernels[0], "-initrd", filepath.Join(dir, "initrd"),
		"-append", "console=ttyS0 quiet panic=-1", "-netdev", "tap,id=n,ifname=tap0,script=no,downscript=no", "-device", "virtio-net-pci,netdev=n,romfile=")

	s.accept()
	s.dice = rand.New(rand.NewPCG(1, 0))
	s.checkEcho(200)
	s.dice = nil
	if err := s.a.Write(Message{Data: []byte("move")}); err != nil {
		t.Fatal(err)
	}
	s.until("the gNB answers from its second address", func() (ok bool) {
		_, ok = s.a.Read()
		return ok
	})
	s.dead = netip.MustParseAddr("198.51.100.2") // bug 1825
	s.checkEcho(20)
	s.a.Shutdown()
	s.awaitEnd(net.ErrClosed)
	out, err := wait()
	for _, want := range []string{"echoes beside the kernel: 3", "without its sockets: connection reset", "the host's association ended with: EOF"} {
		if err != nil || !strings.Contains(out, want) || s.takeovers == 0 {
			t.Errorf("after %d takeovers the guest did not say %q: %v", s.takeovers, want, err)
		}
	}
}

func packGuest(t *testing.T, dir, modules string) {
	paths := map[string]string{}
	err := filepath.WalkDir(modules, func(path string, _ fs.DirEntry, err error) error {
		name, _, _ := strings.Cut(filepath.Base(path), ".ko")
		if strings.Contains(filepath.Base(path), ".ko") {
			paths[name] = path
		}
		return err
	})
	if err != nil {
		t.Fatal(err)
	}
	script := "#!/busybox sh\n"
	for _, name := range guestModules {
		if path := paths[name]; path != "" {
			run(t, dir, fmt.Sprintf(`cp %q "$D"`, path))
			script += "/busybox insmod /" + filepath.Base(path) + "\n"
		}
	}
	// The timers are far shorter than usual, so that losses take the test less time.
	script += `/busybox mkdir /proc; /busybox mknod /dev/null c 1 3; /busybox mount -t proc proc /proc; cd /proc/sys/net/sctp; echo 200 >rto_min; echo 400 >rto_initial; echo 1000 >rto_max; echo 200 >hb_interval
/busybox ip address add 198.51.100.2/24 dev eth0; /busybox ip address add 198.51.100.3/24 dev eth0; /busybox ip link set eth0 up; /busybox ip link set lo up
/guest
/busybox reboot -f
`
	if err := os.WriteFile(filepath.Join(dir, "init"), []byte(script), 0o755); err != nil {
		t.Fatal(err)
	}
	run(t, dir, `CGO_ENABLED=0 GOFLAGS= go build -o "$D/guest" ./testdata/guest; cd "$D"; cp "$(command -v busybox)" .
		files=$(ls); echo "$files" | busybox cpio -o -H newc >initrd`)
}
