package backup

import (
	"errors"
	"testing"
	"time"

	"baton/internal/base/known"
	"baton/internal/operator/deploy"
)

func TestARestoreWithOnlyTheKeysTakesNoAddressOfAnEarlierOne(t *testing.T) {
	const pool = "10.64.0.0/16"
	l := &lineage{t, deploy.NewHomeKeys(), time.Now()}
	first := l.create(l.file("100.64.0.0/16"))
	b := l.backUp(first)
	_, err := l.restore(b, first, pool, 0)
	must(t, err)
	var wrong error
	if _, err := l.restore(b, t.TempDir(), pool, 0); err == nil {
		wrong = errors.New("two restores, a minute apart, give out the same addresses")
	}
	known.Bug(t, 148, wrong)
}
