package edge

import (
	"net/netip"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestAConsumerThatHasStoppedReadingIsDisconnected(t *testing.T) {
	eachTransport(t, func(t *testing.T, transport func(*setup)) {
		e := startLone(t, transport)
		e.log.add(40, 100, 5000)
		e.connect(t, "cursor=0", 0)
		e.awaitStall(t, 1, 50*time.Millisecond)
		require.Equal(t, 1, e.config.Gate.Disconnect(netip.MustParsePrefix("127.0.0.1/32"), 0))
		require.Eventually(t, func() bool { return e.Audience().Consumers == 0 }, deadline, poll)
	})
}
