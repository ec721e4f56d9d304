package scenario

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"
)

// Misbehaviour is one kind of trouble, done Count times. Each time it strikes another account or host.
type Misbehaviour struct {
	Kind string `yaml:"kind"`
	// Variant picks one of the kind's Variants. Empty takes each in turn.
	Variant string `yaml:"variant"`
	// Count is the number of accounts or hosts struck. Zero means one.
	Count int `yaml:"count"`
	// At is the time of the first strike, from the start of the load. The others are spread evenly Over the time after it.
	At   time.Duration `yaml:"at"`
	Over time.Duration `yaml:"over"`
	// For is how long each strike lasts. Zero means two seconds.
	For time.Duration `yaml:"for"`
	// Rate is in events a second for a flood, an import or a huge repository, and in requests a second for a directory that limits.
	Rate float64 `yaml:"rate"`
	// Delay is how slow or how far behind the directory is, or how late a change is published.
	Delay time.Duration `yaml:"delay"`
	// Records is the number of records in an import or a huge repository.
	Records int `yaml:"records"`
	// Size is the size of a huge repository, or of a greedy host's records.
	Size Bytes `yaml:"size"`
	// Window gives each greedy host a replay window of its own, in memory, which it is free to overrun.
	Window Bytes `yaml:"window"`
}

// Variants lists every kind of misbehaviour with its variants.
var Variants = map[string][]string{
	"migrate":   {"announced", "account_first", "early", "same_key", "unannounced", "unannounced_same_key", "old_host_writes", "move_back", "at_rest"},
	"identity":  {"rotate", "rotate_unannounced", "tombstone", "signup"},
	"late":      {"signup", "move"},
	"endpoint":  {"path", "path_move"},
	"directory": {"slow", "lagging", "rate_limit", "down", "stream_down", "stalled"},
	"web":       {"site_missing", "site_html", "move"},
	"chain":     {"gap", "rewind", "out_of_order", "lost_last_commit", "sync"},
	"status":    {"deactivate", "lost_activation", "write_while_inactive"},
	"export":    {"missing_blocks", "trickle", "break_off", "rate_limit"},
	"host":      {"join_late", "vanish", "flap", "half_open", "html", "restart_seq", "backup", "replay", "resend_cursor", "huge_seq", "relay", "aliases"},
	"habit":     {"no_prev_data", "no_obsolete_fields", "path_twice", "incomplete_proof", "float", "invalid_utf8", "clock_behind", "clock_ahead", "clock_jump", "counter_rev"},
	"software":  {"null_since", "no_prev", "no_export", "slow_export", "clock_step", "active_status"},
	"lag":       {"late_stream", "stale_head"},
	"omission":  {"busy_gap", "last_commit", "status", "empty_host"},
	"forgery":   {"wrong_key", "high_s", "wrong_host", "altered_record", "hidden_op"},
	"flood":     {"forgeries", "unknown_dids", "crawl_requests"},
	"greed":     {"repeats", "large_records", "invented_host"},
	"deaf":      {"no_pongs"},
	"import":    {"records", "batches"},
	"huge_repo": {"gap"},
}

func (m Misbehaviour) validate(s *Scenario) error {
	variants, known := Variants[m.Kind]
	if !known {
		return fmt.Errorf("unknown kind; the kinds are %s", strings.Join(slices.Sorted(maps.Keys(Variants)), ", "))
	}
	if m.Variant != "" && !slices.Contains(variants, m.Variant) {
		return fmt.Errorf("unknown variant %q; the variants are %s", m.Variant, strings.Join(variants, ", "))
	}
	if m.Window != 0 && m.Kind != "greed" {
		return errors.New("window is only for the kind greed")
	}
	return errors.Join(
		within("window", m.Window, 0, 64<<30),
		within("count", m.Count, 0, s.Network.Accounts),
		within("at", m.At, 0, s.Load.Length()),
		within("over", m.Over, 0, max(0, s.Load.Length()-m.At)),
		within("for", m.For, 0, maxDuration),
		within("rate", m.Rate, 0, MaxRate),
		within("delay", m.Delay, 0, time.Hour),
		within("records", m.Records, 0, 10_000_000),
		within("size", m.Size, 0, 64<<30),
	)
}
