package admission

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// slotModel runs work through the only slot of a Scheduler, in virtual time.
type slotModel struct {
	source    *manualClock
	scheduler *Scheduler
	// runSlice belongs to the work that holds the slot, and is nil while that is free.
	runSlice func()
}

func newSlotModel() *slotModel {
	source := new(manualClock)
	return &slotModel{source: source, scheduler: NewScheduler(source, 1)}
}

// startWork queues work that needs the slot for sliceCount times sliceTime.
func (m *slotModel) startWork(share *Share, sliceCount int, sliceTime time.Duration, finish func()) {
	var grant func()
	grant = func() {
		m.runSlice = func() {
			m.source.now, m.runSlice = m.source.now+sliceTime, nil
			if sliceCount--; sliceCount > 0 {
				m.scheduler.transferSlot(share, sliceTime, grant)
			} else {
				m.scheduler.release(share, sliceTime)
				finish()
			}
		}
	}
	m.scheduler.acquire(share, grant)
}

// startBacklog starts tenantCount tenants that repeat work of less than a slice on ten connections each.
func (m *slotModel) startBacklog(tenantCount int) {
	for range tenantCount {
		share := new(Share)
		var repeatWork func()
		repeatWork = func() { m.startWork(share, 1, TimeSlice/2, repeatWork) }
		for range 10 {
			repeatWork()
		}
	}
}

func (m *slotModel) advanceTime(duration time.Duration) {
	for end := m.source.now + duration; m.source.now < end; {
		if m.runSlice == nil {
			m.source.now = end
		} else {
			m.runSlice()
		}
	}
}

// measureLatency returns how long share needs for work of workTime.
func (m *slotModel) measureLatency(share *Share, workTime time.Duration) time.Duration {
	start, isFinished := m.source.now, false
	m.startWork(share, int(workTime/TimeSlice), TimeSlice, func() { isFinished = true })
	for !isFinished {
		m.runSlice()
	}
	return m.source.now - start
}

func TestLightTenantPrecedesBacklog(t *testing.T) {
	const workTime = 5 * time.Millisecond
	model, light := newSlotModel(), new(Share)
	model.startBacklog(50)
	for range 10 {
		model.advanceTime(2 * time.Second)
		require.Less(t, model.measureLatency(light, workTime), workTime*3/2)
	}
}

func TestIdleSlotCancelsEarlierService(t *testing.T) {
	const workTime = 5 * time.Millisecond
	model, light := newSlotModel(), new(Share)
	model.measureLatency(light, time.Second)
	model.advanceTime(time.Second)
	model.startBacklog(50)
	model.advanceTime(50 * workTime)
	require.Less(t, model.measureLatency(light, workTime), workTime*3/2)
}

func TestHeavyTenantGetsEqualShare(t *testing.T) {
	const workTime = time.Second
	model := newSlotModel()
	model.startBacklog(9)
	model.advanceTime(time.Second)
	require.InEpsilon(t, 10*workTime, model.measureLatency(new(Share), workTime), 0.05)
}

func TestStreamOfNewTenantsLeavesShortGrantsHalfOfEqualShare(t *testing.T) {
	// A task gives up its slot at each read from the disk.
	const tenantCount, grantCount, grantTime = 160, 3000, 20 * time.Microsecond
	model, long := newSlotModel(), new(Share)
	model.measureLatency(long, time.Second)
	var startNewTenant func()
	startNewTenant = func() { model.startWork(new(Share), 2, TimeSlice, startNewTenant) }
	for range tenantCount - 1 {
		startNewTenant()
	}
	isFinished := false
	model.startWork(long, grantCount, grantTime, func() { isFinished = true })
	start := model.source.now
	for !isFinished {
		model.runSlice()
	}
	require.Less(t, model.source.now-start, grantCount*grantTime*tenantCount*overdueFactor*11/10)
}

func TestLightTenantPrecedesBacklogFromItsStart(t *testing.T) {
	const tenantCount, workTime = 50, 5 * time.Millisecond
	model := newSlotModel()
	model.advanceTime(time.Second)
	model.startBacklog(tenantCount)
	require.Less(t, model.measureLatency(new(Share), workTime), tenantCount*workTime/4)
}
