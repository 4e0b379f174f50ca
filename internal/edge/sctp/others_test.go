package sctp

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net/netip"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"strings"
	"testing"
	"time"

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
	l := listen(t, at, anybody, silentFor)
	wait := start(t, filepath.Join(dir, "peer"), at.Addr().String(), fmt.Sprint(at.Port()), "9900", fmt.Sprint(at.UDPPort), "500")
	a := accept(t, l)
	checkEcho(t, a, 500)
	if _, err := a.Read(); !errors.Is(err, io.EOF) {
		t.Fatalf("a shutdown ended with %v", err)
	}
	if _, err := wait(); err != nil {
		t.Error(err)
	}
}

// guestModules are in the order in which they need each other. A kernel that has one built in has no file for it.
var guestModules = strings.Fields(`virtio_ring virtio virtio_pci_modern_dev virtio_pci_legacy_dev virtio_pci failover net_failover virtio_net
	crc32c_generic libcrc32c udp_tunnel ip6_udp_tunnel sctp`)

// TestWithLinux tries this package's use of the kernel, in a guest, against its own SCTP in IP.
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
	host, guest := netip.MustParseAddrPort("198.51.100.1:38412"), netip.MustParseAddrPort("198.51.100.2:38412")
	l, err := Listen(Address{AddrPort: host}, anybody, nil)
	if err != nil {
		t.Fatal(err)
	}
	defer func() { _ = l.Close() }()
	wait := start(t, "qemu-system-x86_64", "-m", "256", "-nographic", "-no-reboot", "-kernel", kernels[0], "-initrd", filepath.Join(dir, "initrd"),
		"-append", "console=ttyS0 quiet panic=-1", "-netdev", "tap,id=n,ifname=tap0,script=no,downscript=no", "-device", "virtio-net-pci,netdev=n,romfile=")

	accepted := accept(t, l)
	checkEcho(t, accepted, 300)
	time.Sleep(3 * heartbeatEvery) // each end must take the other's heartbeats
	checkEcho(t, accepted, 4)
	accepted.Abort()
	made := dial(t, host.Addr(), Address{AddrPort: guest})
	checkEcho(t, made, 300)
	if err := made.Write(Message{Data: []byte("abort")}); err != nil {
		t.Fatal(err)
	}
	if _, err := made.Read(); !errors.Is(err, ErrAborted) {
		t.Fatalf("the kernel's abort came as %v", err)
	}
	if out, err := wait(); err != nil || !strings.Contains(out, "the kernel's SCTP ended with: <nil>") {
		t.Errorf("the guest did not end well: %v", err)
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
	script += "/busybox ip address add 198.51.100.2/24 dev eth0\n/busybox ip link set eth0 up\n/guest\n/busybox reboot -f\n"
	if err := os.WriteFile(filepath.Join(dir, "init"), []byte(script), 0o755); err != nil {
		t.Fatal(err)
	}
	run(t, dir, `CGO_ENABLED=0 GOFLAGS= go build -o "$D/guest" ./testdata/guest; cd "$D"; cp "$(command -v busybox)" .
		files=$(ls); echo "$files" | busybox cpio -o -H newc >initrd`)
}
