package main

import (
	"bufio"
	"encoding/binary"
	"errors"
	"fmt"
	"os"
	"time"

	"driftwood.example/driftwood/internal/sim/network"
)

type framesCommand struct {
	scenarioFlags
	Count int    `default:"10000" help:"How many frames to write."`
	Out   string `required:"" type:"path" placeholder:"FILE" help:"Where they go, each after its length as a little-endian uint32."`
}

func (c *framesCommand) Run() error {
	s, err := c.read()
	if err != nil {
		return err
	}
	frames, err := network.Frames(s, time.Now())
	if err != nil {
		return err
	}
	file, err := os.Create(c.Out)
	if err != nil {
		return err
	}
	out, written := bufio.NewWriter(file), 0
	for frame := range frames {
		if written >= c.Count {
			break
		}
		// Flush reports a failed write.
		_, _ = out.Write(binary.LittleEndian.AppendUint32(nil, uint32(len(frame))))
		_, _ = out.Write(frame)
		written++
	}
	if written < c.Count {
		err = fmt.Errorf("the load has only %d commits; raise --duration", written)
	}
	return errors.Join(err, out.Flush(), file.Close())
}
