package sequencer

import (
	"testing"
	"time"

	"driftwood.example/driftwood/internal/cluster/control"
	"driftwood.example/driftwood/internal/cluster/rpc"
)

func TestABackupThatNobodyReadsEndsWithTheTerm(t *testing.T) {
	r := newRig(t, Config{})
	stuck := make(chan struct{})
	go func() {
		_ = r.stateSender(false)(t.Context(), &rpc.Pipe[[]byte, control.None]{Send: func(*[]byte) error {
			stuck <- struct{}{}
			<-t.Context().Done()
			return t.Context().Err()
		}})
	}()
	<-stuck
	stopped := make(chan struct{})
	go func() { r.stop(); close(stopped) }()
	select {
	case <-stopped:
	case <-time.After(deadline):
		t.Fatal("the term cannot end")
	}
}
