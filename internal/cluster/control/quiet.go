package control

import (
	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/cluster/rpc"
)

var (
	// NoteQuiet records what an edge's consumers have passed over.
	NoteQuiet = rpc.Method[[]model.QuietSpan, None]{Name: "sequencer.NoteQuiet"}
	// QuietThrough gives the highest Through that is known for a span's Filter and From, or 0.
	QuietThrough = rpc.Method[model.QuietSpan, model.Seq]{Name: "sequencer.QuietThrough"}
)

// NoteVisits is NoteQuiet for consumers that have left.
var NoteVisits = rpc.Method[[]model.QuietSpan, None]{Name: "sequencer.NoteVisits"}
