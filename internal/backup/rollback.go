package backup

import (
	"context"
	"time"
)

// A database of storage format 1 starts its chain with an image of whatever state it has. A cluster that returns to copies of
// its directories from before the upgrade starts that chain again, with versions that have no order with the discarded ones.

// chainStartMargin covers the skew of clocks where the store shows no earlier start, whose object may have been collected.
const chainStartMargin = time.Minute

// chainStarts finds the extents of one database that a later start of its chain has discarded. Times are Unix microseconds.
type chainStarts struct {
	// firstTime and lastTime are those of the starts, or zero. minTime is the lowest LastTime of any extent.
	firstTime, lastTime, minTime int64
}

func (s *chainStarts) addEntry(added entry) {
	if s.minTime == 0 || added.LastTime < s.minTime {
		s.minTime = added.LastTime
	}
	// This excludes the image of a creation, which has one time or starts at the ID.
	if added.IsBase && added.From == 0 && (added.To == 0 || added.FirstTime != added.LastTime && added.FirstVersion != added.database.id) {
		if s.firstTime == 0 || added.FirstTime < s.firstTime {
			s.firstTime = added.FirstTime
		}
		s.lastTime = max(s.lastTime, added.FirstTime)
	}
}

// getDiscardTime returns the LastTime below which an extent is discarded, or zero if none is.
func (s *chainStarts) getDiscardTime() int64 {
	if s.firstTime < s.lastTime || s.minTime < s.lastTime-chainStartMargin.Microseconds() {
		return s.lastTime
	}
	return 0
}

// discardRolledBackExtents reads the directories again if some databases have such extents.
func (r Recovery) discardRolledBackExtents(ctx context.Context, objects []storedObject, databases map[databaseKey]*storedDatabase) error {
	hasRollback := false
	for key, database := range databases {
		if discardTime := database.starts.getDiscardTime(); discardTime != 0 {
			databases[key], hasRollback = &storedDatabase{key: key, discardTime: discardTime, chainBuilder: chainBuilder{target: database.target}}, true
		}
	}
	if !hasRollback {
		return nil
	}
	_, err := r.Source.visitEntries(ctx, objects, func(listed entry) {
		if database := databases[listed.database]; database != nil && database.discardTime != 0 {
			database.addEntry(listed)
		}
	})
	return err
}
