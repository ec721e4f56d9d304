package blackbox

import (
	"bufio"
	"encoding/json"
	"fmt"
	"net"
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/internal/api/wire"
	"driftwood.example/driftwood/test/atptest"
	"driftwood.example/driftwood/test/harness"
)

func TestAnIdleConnectionOutlastsABalancers(t *testing.T) {
	harness.NeedsSimulation(t)
	t.Parallel()
	n := harness.StartRelay(t, harness.NewDirectory(t).URL, 1)[0]
	conn, err := net.Dial("tcp", n.Listen)
	require.NoError(t, err)
	defer conn.Close()
	answers := bufio.NewReader(conn)
	for _, idle := range []time.Duration{0, 10*time.Minute + time.Second} {
		time.Sleep(idle)
		fmt.Fprint(conn, "HEAD /livez HTTP/1.1\r\nHost: relay\r\n\r\n")
		answer, err := http.ReadResponse(answers, &http.Request{Method: http.MethodHead})
		require.NoError(t, err)
		require.NoError(t, answer.Body.Close())
		require.Equal(t, http.StatusOK, answer.StatusCode)
	}
}

func TestTheRetentionThatFitsIsKnownUnderANewLeader(t *testing.T) {
	harness.NeedsSimulation(t)
	t.Parallel()
	directory, host, account := harness.NewDirectory(t), harness.NewHost(t), atptest.NewAccount("author")
	directory.Publish(account.DID, account.Document(host.URL))
	n := harness.StartRelay(t, directory.URL, 1, "--max-disk", "100MB")[0]
	n.Do(t, "hosts", "add", host.Name)
	for seq := range int64(200) {
		host.Send(t, account.Post().Frame(seq+1), nil)
		time.Sleep(time.Second / 2)
	}
	fits := func() float64 {
		var cluster wire.Cluster
		require.NoError(t, json.Unmarshal([]byte(n.Do(t, "cluster", "status", "--json")), &cluster))
		return cluster.FitSeconds
	}
	before := fits()
	require.Positive(t, before)
	n.Stop(t)
	n.Start(t, "--max-disk", "100MB")
	harness.AwaitHealth(t, n)
	require.InEpsilon(t, before, fits(), 0.3)
}
