package backup

import (
	"fmt"
	"io"
	"strings"
	"testing"

	"baton/internal/model/session"
	"baton/internal/operator/api/model"
	"baton/internal/operator/deploy"
	"baton/internal/protocol/admin"
	"baton/internal/protocol/aka"
)

func copyOf(n int, home session.CoreID, number string, address session.Address, sqn uint64) model.Provisioned {
	s := model.Provisioned{Home: home, SealedKeys: []byte{1}, Saved: admin.Saved{FixedAddress: address}}
	s.IMSI, s.SQN = session.IMSI{'0', '0', '1', '0', '1', byte('0' + n)}, sqn
	copy(s.MSISDN[:], number)
	return s
}

func deleted(s model.Provisioned) model.Provisioned {
	s.Deleted, s.Barred = true, true
	return s
}

// merged returns what a backup with these files of pages has the homes load.
func merged(t *testing.T, format int, files map[string][][]model.Provisioned) string {
	keys := deploy.NewHomeKeys()
	file, err := deploy.DefaultLayout().File()
	must(t, err)
	topology, err := deploy.CreateWithKeys(t.TempDir(), file, keys)
	must(t, err)
	w := &writer{dir: t.TempDir(), homePublicKey: aka.PublicKey(keys.Home), manifest: Manifest{Format: format, SHA256: map[string]string{}}}
	for name, pages := range files {
		must(t, w.file(name, func(out io.Writer) error {
			for _, page := range pages {
				must(t, writePage(out, &model.SubscriberPage{Subscribers: page}))
			}
			return writePage(out, &model.SubscriberPage{End: true})
		}))
	}
	var lines []string
	b := &Backup{Manifest: w.manifest, Topology: topology, dir: w.dir, homeKey: keys.Home}
	losses, err := b.merge(func(s *model.Provisioned) error {
		what := fmt.Sprintf("%q %d", s.MSISDN, s.FixedAddress)
		if s.Deleted {
			what = fmt.Sprint("floors, keys ", len(s.SealedKeys) > 0, ", bar ", s.Barred)
		}
		lines = append(lines, fmt.Sprintf("%c at %d, SQN %d: %s", s.IMSI[5], s.Home, s.SQN, what))
		return nil
	})
	must(t, err)
	return fmt.Sprintf("%s\n%v", strings.Join(lines, "\n"), losses)
}

func TestTheLatestCopyHasTheHomeTheNumberAndTheAddress(t *testing.T) {
	got := merged(t, format, map[string][][]model.Provisioned{
		"ground-1.0.subscribers": {{copyOf(1, 1, "11", 0, 9), copyOf(2, 1, "22", 7, 0), deleted(copyOf(3, 1, "", 0, 4)), copyOf(5, 1, "55", 0, 0)}},
		"ground-2.0.subscribers": {{copyOf(6, 2, "55", 0, 0)}},
		editsFile:                {{deleted(copyOf(1, 1, "", 0, 10)), deleted(copyOf(2, 1, "", 0, 0))}, {copyOf(1, 2, "11", 0, 1), copyOf(4, 2, "22", 7, 0)}},
	})
	want := `1 at 2, SQN 1: "11" 0
4 at 2, SQN 0: "22" 7
1 at 2, SQN 9: floors, keys false, bar false
2 at 1, SQN 0: "" 0
5 at 1, SQN 0: "55" 0
6 at 2, SQN 0: "55" 0
1 at 2, SQN 10: floors, keys false, bar false
2 at 1, SQN 0: floors, keys false, bar false
3 at 1, SQN 4: floors, keys true, bar false
{[001012] [001016] [001012]}`
	if got != want {
		t.Errorf("got\n%s\nwant\n%s", got, want)
	}
}

func TestOfTwoCopiesInAnOlderBackupOneIsRestoredAndEitherBars(t *testing.T) {
	second := copyOf(1, 2, "11", 0, 9)
	second.Barred = true
	got := merged(t, format-1, map[string][][]model.Provisioned{"ground-1.0.subscribers": {{copyOf(1, 1, "11", 0, 1)}}, "ground-2.0.subscribers": {{second}}})
	if want := "1 at 1, SQN 1: \"11\" 0\n1 at 1, SQN 9: floors, keys false, bar true\n{[] [] []}"; got != want {
		t.Errorf("got\n%s\nwant\n%s", got, want)
	}
}
