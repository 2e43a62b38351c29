// Package schedulermodel compares designs of a node's scheduler in virtual time. It shares no code with the nodes. See
// journal/one-scheduler.md.
package schedulermodel
