package operator

import (
	"testing"

	"baton/internal/base/yamlfile"
	"baton/internal/model/federation"
	"baton/internal/operator/api/model"
	"baton/internal/operator/deploy"
)

// Bug 776. A command asks the first replica, which the claimant has not reached.
func TestNoRevisionIsConfirmedThatMostReplicasKeepForAnother(t *testing.T) {
	t.Parallel()
	s := start(t, "--ground", "1", "--planes", "0")
	claimed := s.topology().Clone()
	claimed.Revision++
	text, err := yamlfile.Encode(claimed)
	must(t, err)
	authority, err := deploy.Authority(s.dir)
	must(t, err)
	signature, err := authority.SignFile(string(text))
	must(t, err)
	claim := model.FileClaim{SignedFile: model.SignedFile{YAML: string(text), Signature: signature}, By: "elsewhere"}
	for _, replica := range []int{1, 2} {
		must(t, s.client().ClaimFile(t.Context(), s.topology().GroundShards[0].Node(replica), claim))
	}
	s.says(2, "a command at elsewhere is publishing revision 1 past the log", "apply", s.wish(func(f *federation.File) { f.Lease *= 2 }))
}
