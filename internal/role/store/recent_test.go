package store

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/internal/cluster/extent"
	"driftwood.example/driftwood/internal/cluster/model"
)

func TestRecentPayloadsAreBoundedInBytesAndAge(t *testing.T) {
	const recentBytes = 64 << 20
	const size, length = recentBytes / 64, recentBytes/64 + extent.HeaderSize
	r, now := newRecent(), time.Now()
	r.limit = recentBytes
	add := func(i uint32) {
		payload := make([]byte, size)
		payload[0] = byte(i)
		r.add(model.Location{Extent: 1, Offset: i * length, Length: length}, payload, now)
	}
	find := func(from, count uint32) (firstBytes []byte) {
		payloads, _ := r.find(&extent.ReadRequest{Extent: 1, Offset: from * length, Limit: count * length})
		for _, payload := range payloads {
			firstBytes = append(firstBytes, payload.Payload[0])
		}
		return firstBytes
	}
	for i := range uint32(68) {
		add(i)
	}
	require.Empty(t, find(3, 2))
	require.Equal(t, []byte{4}, find(4, 1))
	require.Equal(t, []byte{4, 5}, find(4, 2))
	require.Equal(t, []byte{67}, find(67, 2))

	now = now.Add(2 * recentAge)
	add(68)
	require.Empty(t, find(67, 1))
	require.Equal(t, []byte{68}, find(68, 1))
}
