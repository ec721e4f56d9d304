package repair

import (
	"errors"
	"testing"
	"time"

	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/test/testkit"
)

func TestAHostsSmallExportsHaveATotal(t *testing.T) {
	h, unbounded := newHost(New(Config{}), model.Host{}), errors.New("twice the total was fetched at once")
	for range 2 * maxExport / smallExport {
		if (&meter{job: newJob(h, ""), nodes: noNodes, credit: time.Second}).admit(smallExport) != nil {
			unbounded = nil
		}
	}
	testkit.OpenBug(t, "K47", unbounded)
}
