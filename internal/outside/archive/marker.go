package archive

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"math/rand/v2"
	"time"

	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/outside/bucket"
	"driftwood.example/driftwood/internal/system/wait"
)

const (
	markerName    = "driftwood.json"
	maxMarker     = 4096
	formatVersion = 2

	watchInterval = 5 * time.Second
	retryInterval = 500 * time.Millisecond
	watchTimeout  = 10 * time.Second
	// doubt is longer than the other nodes take to notice an outage that they share.
	doubt = watchInterval + watchTimeout + time.Second
)

type marker struct {
	Format  int    `json:"format"`
	Cluster string `json:"cluster"`
	// ID tells this prefix from any other that the same cluster has been given. A copy of the objects keeps it.
	ID uint64 `json:"id,string"`
}

// Access is the outcome of the last look at the prefix. The archive may be nil.
func (a *Archive) Access() model.ArchiveAccess {
	if a == nil {
		return model.ArchiveAccess{}
	}
	if access := a.access.Load(); access != nil {
		return *access
	}
	return model.ArchiveAccess{Problem: a.Bucket.String() + " has not answered yet", Lasting: true}
}

// Watch keeps Access current until ctx ends. A node that writes also claims a new prefix.
func (a *Archive) Watch(ctx context.Context, writes bool) {
	var worked time.Time
	for pause := time.Duration(0); wait.Sleep(ctx, pause); {
		look, cancel := context.WithTimeout(ctx, watchTimeout)
		id, err := a.Identify(look, writes)
		cancel()
		if err != nil {
			a.access.Store(&model.ArchiveAccess{Problem: err.Error(), Lasting: time.Since(worked) > doubt})
			pause = retryInterval
			continue
		}
		a.access.Store(&model.ArchiveAccess{ID: id})
		worked, pause = time.Now(), watchInterval
	}
}

// Identify returns the archive's id, and refuses another cluster's prefix. With claim it marks a new one as ours.
//
// Not all servers can write conditionally, so two stores may both write the marker. Each reads it
// again afterwards, and the leader waits until all name the same id, which is then the last one written.
func (a *Archive) Identify(ctx context.Context, claim bool) (uint64, error) {
	ours := marker{Format: formatVersion, Cluster: fmt.Sprintf("%016x", a.Cluster()), ID: rand.Uint64() | 1}
	text, err := a.Bucket.Get(ctx, markerName, 0, maxMarker)
	if claim && errors.Is(err, bucket.ErrNotFound) {
		text, _ = json.Marshal(ours) // it has no field that can fail
		if err := a.Bucket.Put(ctx, markerName, text); err != nil {
			return 0, err
		}
		text, err = a.Bucket.Get(ctx, markerName, 0, maxMarker)
	}
	if err != nil {
		return 0, err
	}
	var found marker
	switch err := json.Unmarshal(text, &found); {
	case err != nil || found.ID == 0:
		return 0, fmt.Errorf("%s%s was not written by driftwood: choose another prefix", a.Bucket, markerName)
	case found.Format > formatVersion:
		return 0, fmt.Errorf("%s has format %d, and this program reads up to %d: run a newer driftwood", a.Bucket, found.Format, formatVersion)
	case found.Cluster != ours.Cluster:
		return 0, fmt.Errorf("%s belongs to cluster %.16q, and this is %q: choose another prefix", a.Bucket, found.Cluster, ours.Cluster)
	}
	return found.ID, nil
}
