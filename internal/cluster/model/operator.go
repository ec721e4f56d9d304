package model

// OperatorRole is what an operator's token may do. It is stored as its name.
type OperatorRole string

const (
	// Viewer changes nothing, and takes no copy of the state.
	Viewer OperatorRole = "viewer"
	// Moderator is a Viewer that takes down, restores, bans and limits.
	Moderator OperatorRole = "moderator"
	// BackupTaker is a Viewer that takes backups.
	BackupTaker OperatorRole = "backup"
	// Admin does everything.
	Admin OperatorRole = "admin"
)

// OperatorRoles lists them all.
var OperatorRoles = []OperatorRole{Viewer, Moderator, BackupTaker, Admin}

// Covers reports whether a role may do all that another may.
func (r OperatorRole) Covers(needed OperatorRole) bool {
	return r == Admin || r == needed || needed == Viewer
}
