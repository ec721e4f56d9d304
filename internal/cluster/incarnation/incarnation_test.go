package incarnation

import (
	"encoding/json"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/internal/cluster/model"
)

const group, node = 1, 7

var noon = time.Date(2027, 1, 1, 12, 0, 0, 0, time.UTC)

// peer is a sequencer with a disk.
type peer struct {
	*Register
	t    *testing.T
	disk []byte
}

func (p *peer) restart() *peer {
	var stored Book
	if p.disk != nil {
		require.NoError(p.t, json.Unmarshal(p.disk, &stored))
	}
	p.Register = NewRegister(stored, func() { p.disk, _ = json.Marshal(p.Book()) }, func(Book) {})
	return p
}

func (p *peer) hears(sender Process) bool {
	later, saved := p.Hear(group, node, sender)
	if saved != nil {
		<-saved
	}
	return later == nil
}

// G11.
func TestOfTwoProcessesFromOneCopyAndAtOneAddressEveryPeerHearsTheSameOne(t *testing.T) {
	last := Next(Process{}, "a", noon.Add(time.Hour))
	one, other := Next(last, "a", noon), Next(last, "a", noon)
	first, second := (&peer{t: t}).restart(), (&peer{t: t}).restart()
	require.True(t, first.hears(last) && first.hears(one) && second.hears(other))
	require.Equal(t, first.hears(other), second.hears(one) == false)
	require.NotEqual(t, first.hears(one), first.hears(other))
	require.Equal(t, first.hears(one), second.hears(one))
	require.False(t, first.hears(last), "a message that was delayed")
}

// G11.
func TestAPeerThatHasRestartedHearsNoReplacedProcess(t *testing.T) {
	earlier := Next(Process{}, "a", noon)
	later, p := Next(earlier, "b", noon), (&peer{t: t}).restart()
	require.True(t, p.hears(later))
	told, _ := p.restart().Hear(group, node, earlier)
	require.Equal(t, &later, told)
	require.True(t, p.hears(later))
	require.True(t, p.hears(Process{}), "the previous program is put back")

	told, saved := p.Hear(group+1, node, earlier)
	<-saved
	require.Nil(t, told, "after a restore")
	p.KeepMembers(&model.View{})
	require.Empty(t, p.Book().Latest)
}

func TestAnOldCopyOfAFolderFollowsThoseThatItHasForgotten(t *testing.T) {
	copied := Next(Process{}, "a", noon)
	forgotten, p := Next(Next(copied, "a", noon), "a", noon.Add(time.Hour)), (&peer{t: t}).restart()
	require.True(t, p.hears(forgotten))
	slow, _ := p.Hear(group, node, Next(copied, "a", noon))
	require.True(t, p.hears(Next(*slow, "a", noon)), "with a slow clock, at its second start")
	require.True(t, p.hears(Next(copied, "a", noon.Add(2*time.Hour))))
}

func TestAnAnswerWaitsForTheDiskUnlessThatHangs(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		hangs, began := make(chan struct{}), time.Now()
		defer close(hangs)
		p := peer{Register: NewRegister(Book{}, func() { <-hangs }, func(Book) {})}
		require.True(t, p.hears(Next(Process{}, "a", noon)))
		require.Equal(t, savePatience, time.Since(began))
	})
}
