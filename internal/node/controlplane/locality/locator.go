package locality

import (
	"slices"
	"time"

	"furrow.example/furrow/internal/base/backoff"
	"furrow.example/furrow/internal/node/controlplane/controlstate"
	"furrow.example/furrow/internal/platform"
)

const (
	// A node pings a reference of its cell every checkInterval, and every recheckInterval while the answers are late.
	checkInterval   = time.Second
	recheckInterval = 150 * time.Millisecond
	// A full cell delays answers too, so only maxLateCount late ones in succession start a scan, and futile scans back off.
	maxLateCount = 6
	minScanDelay = 4 * time.Second
	maxScanDelay = 2 * time.Minute
)

// locator keeps this node's cell in the control state, and runs the scans of its surveyor.
type locator struct {
	context
	surveyor surveyor
	queues   queueMeter
	alarm    *platform.Alarm
	// scan is nil unless one is running.
	scan                    *scan
	checkCount, lateCount   int
	isPingPending           bool
	scanDelay, nextScanTime time.Duration
	// reviewTime is when a surveyor next reviews the queues.
	reviewTime time.Duration
}

func newLocator(shared context) *locator {
	l := &locator{context: shared, surveyor: surveyor{context: shared}, queues: queueMeter{context: shared, samples: map[string]queueSamples{}}}
	l.alarm = platform.NewAlarm(l.env.Clock, l.runCheck)
	l.alarm.Reset(checkInterval)
	return l
}

func (l *locator) runCheck() {
	l.alarm.Reset(l.scaleInterval(checkInterval))
	l.env.Network.SetSharedChannel(l.state.HasGeography())
	own, found := l.findOwnRecord()
	if !found || l.scan != nil {
		return
	}
	cell := own.GetCell()
	if l.surveyor.isDue(own) {
		l.startScan(cell, l.state.ListCells(), true)
		return
	}
	if !l.state.HasGeography() {
		return
	}
	if now := l.env.Clock.Now(); now >= l.reviewTime && l.surveyor.isResponsible(own) {
		l.reviewTime = now + l.scaleInterval(checkInterval)
		l.queues.reviewHops(cell)
	}
	references := l.listReferences(cell)
	if len(references) > 0 && l.lateCount < maxLateCount {
		if l.lateCount == 0 || l.isPingPending { // The next reference may have roamed together with this node.
			l.checkCount++
		}
		l.isPingPending = true
		l.sendPing(references[l.checkCount%len(references)])
		return
	}
	if now := l.env.Clock.Now(); now >= l.nextScanTime && l.env.Budget.AdmitOptional(platform.WorkScan) {
		if now-l.nextScanTime > maxScanDelay {
			l.scanDelay = 0
		}
		cells := l.listScannedCells(cell)
		l.scanDelay = backoff.DoubleDelay(l.scanDelay, minScanDelay, maxScanDelay)
		l.nextScanTime = now + l.scanDelay
		l.startScan(cell, cells, false)
	}
	l.lateCount = 0
}

// listScannedCells returns the adjacent cells for a first scan, and all cells after a futile one.
func (l *locator) listScannedCells(origin string) []string {
	return slices.DeleteFunc(l.state.ListCells(), func(cell string) bool { return l.scanDelay == 0 && l.state.CountHops(origin, cell) > 1 })
}

func (l *locator) startScan(cell string, cells []string, isSurvey bool) {
	l.scan = startScan(l.context, cells, func(measured roundTrips) {
		l.scan = nil
		if nearest, hasMoved := l.findOtherCell(cell, measured); hasMoved {
			l.env.Logger.Info("node changed its cell", "cell", nearest, "previous", cell)
			l.propose(controlstate.SetCell{Member: l.env.Self, Cell: nearest})
			l.scanDelay, l.surveyor.scans = 0, nil
			clear(l.queues.samples)
		} else if isSurvey {
			l.surveyor.recordScan(cell, measured)
		}
	})
}

// findOtherCell returns the cell that is clearly nearer than current, unless it is only the nearest of several distant ones.
func (l *locator) findOtherCell(current string, measured roundTrips) (cell string, found bool) {
	distances := measured.sortByDistance()
	if len(distances) == 0 || distances[0].Cell == current {
		return "", false
	}
	nearest := distances[0]
	survey, isSurveyed := l.state.Survey(nearest.Cell)
	if isSurveyed && !isWithinCell(survey, nearest.RoundTrip) {
		return "", false
	}
	if roundTrip, isMeasured := measured[current]; isMeasured {
		return nearest.Cell, controlstate.IsClearlyFarther(roundTrip, nearest.RoundTrip)
	}
	return nearest.Cell, isSurveyed && len(l.listReferences(current)) == 0
}

// isWithinCell reports whether roundTrip is closer to that within the cell of survey than to that of any other cell.
func isWithinCell(survey *controlstate.Survey, roundTrip time.Duration) bool {
	separate := survey.ListSeparateCells()
	return len(separate) == 0 || 2*roundTrip < survey.LocalRoundTrip+separate[0].RoundTrip
}

func (l *locator) handleRoundTrip(name string, roundTrip time.Duration) {
	if l.scan != nil {
		l.scan.handleRoundTrip(name, roundTrip)
		return
	}
	own, isMember := l.findOwnRecord()
	sender, found := l.state.Node(name)
	if !isMember || !found {
		return
	}
	if l.queues.recordRoundTrip(own.GetCell(), sender.GetCell(), roundTrip); sender.GetCell() != own.GetCell() {
		return
	}
	l.isPingPending = false
	if survey, isSurveyed := l.state.Survey(own.GetCell()); isSurveyed && isWithinCell(survey, roundTrip) {
		l.lateCount = 0
	} else if l.lateCount++; l.env.Clock.Now() >= l.nextScanTime {
		l.alarm.FireWithin(l.scaleInterval(recheckInterval))
	}
}
