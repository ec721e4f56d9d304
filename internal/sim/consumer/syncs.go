package consumer

import (
	"context"
	"errors"

	"driftwood.example/driftwood/internal/sim/certs"
	"driftwood.example/driftwood/internal/sim/frame"
	"driftwood.example/driftwood/internal/sim/record"
	"driftwood.example/driftwood/internal/sim/scenario"
)

// LinesOfSync asks the records feed for the messages of a #sync's seq: the ops of any commit that it stands for, and then itself.
func LinesOfSync(ctx context.Context, urls []string, seq int64) (lines []frame.Line, err error) {
	for i := range urls {
		if lines, err = linesAt(ctx, urls[(int(seq)+i)%len(urls)], seq); err == nil {
			break
		}
	}
	return lines, err
}

func linesAt(ctx context.Context, edge string, seq int64) (lines []frame.Line, err error) {
	ctx, hangUp := context.WithCancel(ctx)
	defer hangUp()
	s, err := dial(ctx, edge, Spec{ConsumerGroup: scenario.ConsumerGroup{Records: true}}, seq, longPatience, certs.Client())
	if err != nil {
		return nil, err
	}
	for messages := newStream(s); len(lines) == 0 || lines[len(lines)-1].Kind == record.Commit; {
		data, err := messages.next()
		if err != nil {
			return nil, err
		}
		h, err := frame.ReadLineHeader(data)
		if err == nil && h.Error != "" {
			err = errors.New(h.Error)
		}
		if err != nil {
			return nil, err
		}
		if h.Kind != 0 {
			line, err := frame.ReadLine(h)
			if err != nil {
				return nil, err
			}
			lines = append(lines, line)
		}
	}
	return lines, nil
}
