package scenario

// Run holds the sections about the relay and its consumers.
type Run struct{}

func defaultRun() Run { return Run{} }

func (s *Scenario) validateRun() error { return nil }
