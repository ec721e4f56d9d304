package check

import (
	"bytes"
	"context"
	"fmt"

	"github.com/bluesky-social/indigo/api/atproto"
	"github.com/bluesky-social/indigo/atproto/identity"
	"github.com/bluesky-social/indigo/atproto/repo"

	"driftwood.example/driftwood/internal/sim/frame"
	"driftwood.example/driftwood/internal/sim/record"
)

// VerifySamples puts the witnesses' sample of commits through indigo's verifier: envelope, ops, inversion and signature.
// It passes over accounts that misbehaved, whose keys may have changed since. It returns the number that it verified.
func VerifySamples(ctx context.Context, in Input, directory identity.Directory, findings *Findings) int {
	troubled := map[uint32]bool{}
	for _, fault := range in.Ledger.Faults {
		troubled[fault.Account] = true
	}
	var commits []*atproto.SyncSubscribeRepos_Commit
	for _, r := range in.Records {
		for _, sample := range r.Samples {
			commit, err := decodeCommit(sample)
			if err != nil {
				findings.Add(Chain, "indigo cannot read a commit: %v", err)
			} else if account, plc := record.PLCAccount(commit.Repo); plc && !troubled[account] {
				commits = append(commits, commit)
			}
		}
	}
	inParallel(commits, func(commit *atproto.SyncSubscribeRepos_Commit) {
		_, err := repo.VerifyCommitMessage(ctx, commit)
		if err == nil {
			err = repo.VerifyCommitSignature(ctx, directory, commit)
		}
		if err != nil {
			findings.Add(Chain, "indigo refuses seq %d of %s: %v", commit.Seq, commit.Repo, err)
		}
	})
	return len(commits)
}

func decodeCommit(data []byte) (*atproto.SyncSubscribeRepos_Commit, error) {
	header, err := frame.ReadHeader(data)
	if err != nil {
		return nil, err
	}
	var commit atproto.SyncSubscribeRepos_Commit
	if err := commit.UnmarshalCBOR(bytes.NewReader(header.Body)); err != nil {
		return nil, fmt.Errorf("seq %d: %w", header.Seq, err)
	}
	return &commit, nil
}
