package harness

import (
	"testing"

	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/test/atptest"
)

func TestCheckFindsEachBreak(t *testing.T) {
	account := atptest.NewAccount("checked")
	first := account.Post()
	fork := account.Fork()
	second, third := account.Post(), account.Post()
	otherSecond := fork.Commit(fork.NewPosts(2)...)
	otherSecond.Message.Rev = third.Message.Rev
	wrongTree := account.Post()
	wrongTree.Message.PrevData = second.Message.PrevData

	for name, c := range map[string]struct {
		frames  [][]byte
		problem string
	}{
		"a chain":           {[][]byte{first.Frame(1), second.Frame(2), third.Frame(5)}, ""},
		"a gap and a #sync": {[][]byte{first.Frame(1), account.SyncFrame(2)}, ""},
		"a gap":             {[][]byte{first.Frame(1), third.Frame(2)}, "chains from"},
		"another tree":      {[][]byte{third.Frame(1), wrongTree.Frame(2)}, "chains from"},
		"a repeat":          {[][]byte{first.Frame(1), first.Frame(2)}, "follows rev"},
		"a reused seq":      {[][]byte{first.Frame(1), second.Frame(1)}, "follows seq"},
		"a wrong envelope":  {[][]byte{first.Frame(1), otherSecond.Frame(2)}, "envelope"},
	} {
		var history History
		for _, frame := range c.frames {
			e, err := Decode(frame)
			require.NoError(t, err, name)
			history = append(history, e)
		}
		if c.problem == "" {
			require.NoError(t, history.Check(), name)
		} else {
			require.ErrorContains(t, history.Check(), c.problem, name)
		}
	}
}
