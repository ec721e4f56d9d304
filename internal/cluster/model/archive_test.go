package model

import (
	"testing"

	"github.com/stretchr/testify/assert"
)

func TestOnlyANodeThatReadsLessThanItsPeersIsUnhealthy(t *testing.T) {
	inUse, outage := ArchiveStatus{InUse: 7, Readable: true}, ArchiveStatus{InUse: 7}
	refused := ArchiveAccess{Problem: "AccessDenied", Lasting: true}
	assert.NoError(t, ArchiveStatus{}.Judge(ArchiveAccess{}))
	assert.NoError(t, inUse.Judge(ArchiveAccess{ID: 7}))
	assert.NoError(t, inUse.Judge(ArchiveAccess{Problem: "the first to notice an outage"}))
	assert.NoError(t, outage.Judge(refused))
	assert.ErrorContains(t, inUse.Judge(refused), "AccessDenied")
	assert.ErrorContains(t, outage.Judge(ArchiveAccess{}), "without --archive")
	assert.ErrorContains(t, outage.Judge(ArchiveAccess{ID: 9}), "another prefix")
}
