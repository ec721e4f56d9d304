package render

import (
	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/role/edge/block"
)

// FromFrames is Make through all the forms between, for a block that no other consumer shares.
func FromFrames(frames *block.Block, form Form, after model.Seq) (*block.Block, error) {
	if form == (Form{}) {
		return frames, nil
	}
	source, err := FromFrames(frames, form.Source(), after)
	if err != nil {
		return nil, err
	}
	return Make(source, form, after)
}
