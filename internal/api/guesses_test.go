package api_test

import (
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestGuessesThroughAnUndeclaredProxyAreLimited(t *testing.T) {
	r, proxied := newRig(t), header("X-Forwarded-For", "192.0.2.7")
	for range 20 {
		r.get("/admin/", from("127.0.0.1"), proxied, func(r *http.Request) { r.SetBasicAuth("admin", "a guess") })
	}
	require.Equal(t, http.StatusTooManyRequests, r.get("/admin/", from("127.0.0.1"), proxied, asAdmin).Code)
	require.Equal(t, http.StatusOK, r.get("/admin/", from("127.0.0.1"), asAdmin).Code, "the operator on the machine gets in")
}

func TestATokenThatCanOpenNothingIsNoGuess(t *testing.T) {
	r := newRig(t)
	for range 20 {
		require.Equal(t, http.StatusUnauthorized, r.get("/admin/cluster", from("192.0.2.7"), header("Authorization", "Bearer a-clusters-token")).Code)
	}
	require.Equal(t, http.StatusOK, r.get("/admin/", from("192.0.2.7"), asAdmin).Code)
}
