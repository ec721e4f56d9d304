package verify_test

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/bluesky-social/indigo/atproto/repo"
	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"driftwood.example/driftwood/internal/atproto/car"
	"driftwood.example/driftwood/internal/atproto/cid"
	"driftwood.example/driftwood/internal/atproto/event"
	"driftwood.example/driftwood/internal/atproto/mst"
	"driftwood.example/driftwood/internal/atproto/verify"
	"driftwood.example/driftwood/test/atptest"
)

var verifier = verify.New()

func parse(t require.TestingT, frame []byte) *event.Event {
	ev, err := event.Parse(frame)
	require.NoError(t, err)
	return ev
}

func check(account *atptest.Account, ev *event.Event) error {
	_, err := verifier.Event(ev, account.Key, time.Now())
	return err
}

// accountWith returns an account and the writes that made its records.
func accountWith(records int) (*atptest.Account, []atptest.Write) {
	account := atptest.NewAccount("verify")
	writes := account.NewPosts(records)
	account.Commit(writes...)
	return account, writes
}

func blocksOf(ev *event.Event) (blocks [][]byte) {
	reader, _ := car.NewReader(bytes.NewReader(ev.Blocks))
	for block, err := reader.Next(); err == nil; block, err = reader.Next() {
		blocks = append(blocks, bytes.Clone(block.Data))
	}
	return blocks
}

func dropBlock(ev *event.Event, c cid.CID) {
	ev.Blocks = atptest.CAR(ev.Commit, slices.DeleteFunc(blocksOf(ev), func(block []byte) bool { return cid.Sum(block) == c })...)
}

func TestEachJobOfAGroupIsJudgedAlone(t *testing.T) {
	account, stranger := atptest.NewAccount("verify"), atptest.NewAccount("stranger")
	var jobs []verify.Job
	for seq := range 12 {
		jobs = append(jobs, verify.Job{Event: parse(t, account.Post().Frame(int64(seq+1))), Key: account.Key})
	}
	jobs[0].Event.Blocks = nil
	jobs[2].Key = stranger.Key
	jobs[3].Event.Rev++
	jobs[5].Event.Ops = nil
	wanted := map[int]error{0: car.ErrMalformed, 2: verify.ErrSignature, 3: verify.ErrMismatch, 5: verify.ErrOps}
	verifier.Events(jobs, time.Now())
	for i, job := range jobs {
		require.ErrorIs(t, job.Err, wanted[i], "job %d", i)
		require.Equal(t, wanted[i] == nil, job.Head.Commit == job.Event.Commit, "job %d", i)
	}
}

// drawWrites returns creates, updates and deletes on distinct paths.
func drawWrites(t *rapid.T, live map[int]bool, span, round int) (writes []atptest.Write) {
	for _, key := range rapid.SliceOfNDistinct(rapid.IntRange(0, span), 0, 40, rapid.ID).Draw(t, "keys") {
		write := atptest.Write{Path: fmt.Sprint("a.b.c/", key)}
		live[key] = !live[key] || rapid.IntRange(0, 3).Draw(t, "update") == 0
		if live[key] {
			write.Record = atptest.Record(fmt.Sprint(key, round))
		}
		writes = append(writes, write)
	}
	return writes
}

// Commits come from indigo, with the small proofs that it writes.
func TestRandomHistories(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		account, live := atptest.NewAccount("history"), map[int]bool{}
		account.Commit()
		span := rapid.IntRange(0, 300).Draw(t, "span")
		for round := range 10 {
			before := account.Head
			commit := account.Commit(drawWrites(t, live, span, round)...)
			ev := parse(t, commit.Frame(1))
			ev.PrevData = cid.CID{}
			head, err := verifier.Event(ev, account.Key, time.Now())
			if errors.Is(err, mst.ErrMissingNode) {
				_, indigoErr := repo.VerifyCommitMessage(t.Context(), commit.Message)
				require.Error(t, indigoErr, "indigo can undo what we cannot")
				ev.Blocks = account.Export(0)
				head, err = verifier.Event(ev, account.Key, time.Now())
			}
			require.NoError(t, err)
			require.Equal(t, commit.Head, head)
			require.Equal(t, before.Root, ev.PrevData)

			if len(ev.Ops) > 0 {
				i := rapid.IntRange(0, len(ev.Ops)-1).Draw(t, "hidden op")
				ev.Ops = slices.Delete(ev.Ops, i, i+1)
				require.Error(t, check(account, ev))
			}
		}
	})
}

func TestRefusals(t *testing.T) {
	account, records := accountWith(100)
	created := account.NewPosts(1)[0]
	frame := account.Commit(created, atptest.Write{Path: records[3].Path, Record: atptest.Record("new")}, atptest.Write{Path: records[70].Path}).Frame(1)
	require.NoError(t, check(account, parse(t, frame)))
	other := cid.Sum(atptest.Leaf)

	for name, c := range map[string]struct {
		change func(*event.Event)
		reason string
	}{
		"another DID":        {func(ev *event.Event) { ev.DID = "did:web:other.test" }, "mismatch"},
		"another rev":        {func(ev *event.Event) { ev.Rev++ }, "mismatch"},
		"another commit":     {func(ev *event.Event) { ev.Commit = other }, "mismatch"},
		"another prevData":   {func(ev *event.Event) { ev.PrevData = other }, "ops"},
		"no ops":             {func(ev *event.Event) { ev.Ops = nil }, "ops"},
		"an op twice":        {func(ev *event.Event) { ev.Ops = append(ev.Ops, ev.Ops[0]) }, "ops"},
		"another record":     {func(ev *event.Event) { ev.Ops[0].CID = other.Link() }, "ops"},
		"another old record": {func(ev *event.Event) { ev.Ops[1].Prev = other.Link() }, "ops"},
		"update as create":   {func(ev *event.Event) { ev.Ops[1].Action, ev.Ops[1].Prev = event.Create, nil }, "ops"},
		"update as delete":   {func(ev *event.Event) { ev.Ops[1].Action, ev.Ops[1].CID = event.Delete, nil }, "ops"},
		"no commit block":    {func(ev *event.Event) { dropBlock(ev, ev.Commit) }, "commit"},
		"no root node":       {func(ev *event.Event) { dropBlock(ev, account.Head.Root) }, "missing_node"},
		"no record":          {func(ev *event.Event) { dropBlock(ev, cid.Sum(created.Record)) }, "missing_record"},
		"a changed record":   {func(ev *event.Event) { ev.Blocks = bytes.Replace(ev.Blocks, []byte("post 101"), []byte("post 102"), 1) }, "block_hash"},
		"a cut CAR":          {func(ev *event.Event) { ev.Blocks = ev.Blocks[:len(ev.Blocks)-1] }, "car"},
	} {
		ev := parse(t, frame)
		c.change(ev)
		require.Equal(t, c.reason, verify.Reason(check(account, ev)), name)
	}
}

func TestKeysAndCurves(t *testing.T) {
	account, _ := accountWith(3)
	old := account.Fork()
	account.RotateKeyP256()
	for _, frame := range [][]byte{account.Post().Frame(1), account.SyncFrame(2)} {
		ev := parse(t, frame)
		require.ErrorIs(t, check(old, ev), verify.ErrSignature)
		require.NoError(t, check(account, ev))
	}
}

func TestRevMayBeFiveMinutesAhead(t *testing.T) {
	account, _ := accountWith(1)
	ev := parse(t, account.SyncFrame(1))
	limit := ev.Rev.Time().Add(-5 * time.Minute)
	_, err := verifier.Event(ev, account.Key, limit)
	require.NoError(t, err)
	_, err = verifier.Event(ev, account.Key, limit.Add(-time.Microsecond))
	require.ErrorIs(t, err, verify.ErrFutureRev)
}

func TestFirstCommitGetsNoPrevData(t *testing.T) {
	account := atptest.NewAccount("first")
	ev := parse(t, account.Post().Frame(1))
	require.NoError(t, check(account, ev))
	require.Zero(t, ev.PrevData)

	ev.Ops[0].CID = cid.Sum(atptest.Leaf).Link()
	require.ErrorIs(t, check(account, ev), verify.ErrOps)
}

func TestTreeThatPassesThroughEmpty(t *testing.T) {
	for from := range 3 {
		for to := range 3 {
			account, only := atptest.NewAccount("replace"), atptest.KeyAt("a.b.c/old", from)
			account.Commit(atptest.Write{Path: only, Record: atptest.Leaf})
			commit := account.Commit(atptest.Write{Path: only}, atptest.Write{Path: atptest.KeyAt("a.b.c/new", to), Record: atptest.Leaf})
			require.NoError(t, check(account, parse(t, commit.Frame(1))))
		}
	}
}

func TestRecordThatTheOldTreeHeldMayBeLeftOut(t *testing.T) {
	account, records := accountWith(20)
	old := records[5]
	for name, writes := range map[string][]atptest.Write{
		"moved":     {{Path: old.Path}, {Path: "a.b.c/moved", Record: old.Record}},
		"unchanged": {old},
	} {
		fork := account.Fork()
		ev := parse(t, fork.Commit(writes...).Frame(1))
		ev.Blocks = fork.Export(0)
		dropBlock(ev, cid.Sum(old.Record))
		require.NoError(t, check(fork, ev), name)
	}
}

func TestACommitWithoutPrevKeepsOnlyOpsThatItsTreeBearsOut(t *testing.T) {
	for _, lies := range []bool{false, true} {
		account, records := accountWith(20)
		update := atptest.Write{Path: records[5].Path, Record: atptest.Record("new")}
		ev := parse(t, account.Commit(update, atptest.Write{Path: records[6].Path}).Frame(1))
		ev.Blocks, ev.Ops[0].Prev = account.Export(0), nil
		if lies {
			ev.Ops[1].Path = []byte(records[7].Path)
		}
		require.NoError(t, check(account, ev))
		require.Equal(t, event.Sync, ev.Kind)
		require.Equal(t, [][]byte{account.CommitBlock}, blocksOf(ev))
		require.Equal(t, !lies, len(ev.Ops) == 2 && bytes.Contains(ev.Records, update.Record))
	}
}

func TestOnePathTwice(t *testing.T) {
	account, records := accountWith(20)
	held, fresh := records[5].Path, "a.b.c/fresh"
	first, second := atptest.Record("first"), atptest.Record("second")
	for name, c := range map[string]struct {
		path    string
		records [][]byte
		want    []event.Action
	}{
		"delete, create":         {held, [][]byte{nil, second}, []event.Action{event.Update}},
		"there and back":         {held, [][]byte{first, records[5].Record}, nil},
		"create, update":         {fresh, [][]byte{first, second}, []event.Action{event.Create}},
		"create, delete":         {fresh, [][]byte{first, nil}, nil},
		"update, update":         {held, [][]byte{first, second}, []event.Action{event.Update}},
		"update, delete":         {held, [][]byte{first, nil}, []event.Action{event.Delete}},
		"create, delete, create": {fresh, [][]byte{first, nil, second}, []event.Action{event.Create}},
		"delete, create, update": {held, [][]byte{nil, first, second}, []event.Action{event.Update}},
	} {
		var writes []atptest.Write
		for _, record := range c.records {
			writes = append(writes, atptest.Write{Path: c.path, Record: record})
		}
		fork := account.Fork()
		frame := fork.Commit(writes...).Frame(1)
		ev := parse(t, frame)
		require.NoError(t, check(fork, ev), name)
		var actions []event.Action
		for _, op := range ev.Ops {
			actions = append(actions, op.Action)
			require.NotEqual(t, cid.Sum(first).Link(), op.CID, "%s: a record that nobody has signed", name)
		}
		require.Equal(t, []any{event.Commit, c.want}, []any{ev.Kind, actions}, name)

		if lie := parse(t, frame); len(c.want) > 0 {
			last := &lie.Ops[len(lie.Ops)-1]
			last.Action, last.CID = event.Update, cid.Sum(first).Link()
			require.ErrorIs(t, check(fork, lie), verify.ErrOps, name)
		}
	}
}

func TestRecordsAreOnlyMeasured(t *testing.T) {
	account, _ := accountWith(1)
	for record, want := range map[string]error{
		"\xa2\x61f\xfb12345678\x61t\x61\xff": nil,
		strings.Repeat("x", 1_000_000):       nil,
		strings.Repeat("x", 1_000_001):       event.ErrTooLarge,
	} {
		commit := account.Commit(atptest.Write{Path: "a.b.c/d", Record: []byte(record)})
		require.ErrorIs(t, check(account, parse(t, commit.Frame(1))), want)
	}
}

func TestHostileTreesAreNotWalkedUnlessSigned(t *testing.T) {
	account, forger := atptest.NewAccount("hostile"), atptest.NewAccount("forger")
	for name, tree := range atptest.HostileTrees() {
		commit := account.Sign(1, tree.Root)
		ev := &event.Event{Kind: event.Commit, DID: account.DID, Rev: 1, Commit: cid.Sum(commit)}
		ev.Blocks = atptest.CAR(ev.Commit, append(tree.Blocks, commit)...)
		require.ErrorIs(t, check(account, ev), mst.ErrInvalid, name)
		require.ErrorIs(t, check(forger, ev), verify.ErrSignature, name)
	}
}

func FuzzParseCommitAgreesWithIndigo(f *testing.F) {
	account, _ := accountWith(1)
	f.Add(account.CommitBlock)
	f.Add(bytes.Replace(account.CommitBlock, []byte("version\x03"), []byte("version\x02"), 1))
	f.Fuzz(func(t *testing.T, block []byte) {
		got, err := verify.ParseCommit(block)
		if err != nil {
			require.ErrorIs(t, err, verify.ErrCommit)
			return
		}
		var want repo.Commit
		require.NoError(t, want.UnmarshalCBOR(bytes.NewReader(block)))
		require.Equal(t, []any{want.Rev, want.Data.String(), want.Version}, []any{got.Head.Rev.String(), got.Head.Root.String(), int64(3)})
	})
}

func FuzzNoChangeToAFrameProvesAnotherCommit(f *testing.F) {
	account := atptest.NewAccount("fuzz")
	account.Now = func() time.Time { return time.Unix(1_800_000_000, 0) }
	records := account.NewPosts(30)
	account.Commit(records...)
	frame := account.Commit(append(account.NewPosts(1), atptest.Write{Path: records[9].Path})...).Frame(1)
	original := parse(f, frame)
	f.Add(frame)
	f.Fuzz(func(t *testing.T, data []byte) {
		ev, err := event.Parse(data)
		if err != nil || ev.Kind != event.Commit {
			return
		}
		head, err := verifier.Event(ev, account.Key, account.Now())
		if err != nil {
			require.NotEqual(t, "other", verify.Reason(err))
			return
		}
		head.Commit = account.Head.Commit // each fuzzing process makes its own signature
		require.Equal(t, account.Head, head)
		if ev.PrevData == original.PrevData {
			require.ElementsMatch(t, original.Ops, ev.Ops)
		}
	})
}
