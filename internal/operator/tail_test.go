package operator_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/test/atptest"
	"driftwood.example/driftwood/test/harness"
)

func TestTailShowsOnlyTheOpsThatReferToASubject(t *testing.T) {
	t.Parallel()
	const subject = "did:web:subject.test"
	directory := harness.NewDirectory(t)
	a := newAuthor(t, directory, "alice")
	for _, writes := range [][]atptest.Write{
		{{Path: "a.b.c/first", Record: atptest.Record(subject)}, {Path: "a.b.c/other", Record: atptest.Record(a.DID)}},
		{{Path: "a.b.c/first"}},
		{{Path: "a.b.c/second", Record: atptest.Record("at://" + subject + "/a.b.c/1")}},
	} {
		frame := a.Commit(writes...).Frame(a.host.Sent().Last().Seq + 1)
		a.host.Send(t, frame, a.Export(0))
	}
	n := harness.StartRelay(t, directory.URL, 1)[0]
	n.Do(t, "hosts", "add", a.host.URL)
	require.Regexp(t, "^.*  create a.b.c/first\n.*  create a.b.c/second\n$", n.Do(t, "tail", "--cursor=0", "-n2", "--subject", subject))
}
