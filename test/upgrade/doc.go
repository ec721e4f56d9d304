// Package upgrade holds only tests, behind the build tag of the same name. They build the
// earlier releases from git history, fill them with data, and upgrade them to this tree:
//
//	make upgrade
package upgrade
