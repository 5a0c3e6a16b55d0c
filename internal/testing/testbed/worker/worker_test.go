package worker

import (
	"errors"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"furrow.example/furrow/internal/testing/testbed/faultfs"
	"furrow.example/furrow/internal/testing/testbed/nodeproc"
	"furrow.example/furrow/internal/testing/testbed/scenario"
	"furrow.example/furrow/internal/testing/testbed/workload"
)

// listScheduledTimes returns the times of the ordinary messages, for a producer that can publish once per interval.
func listScheduledTimes(interval time.Duration, changes []rateChange, probes []probe) (times []time.Duration) {
	const end = 30 * time.Second
	plan := workload.NewPlan([]scenario.Pipeline{{
		Count: 1, InputRate: 200, Producers: 1, Keys: scenario.Keys{Count: 1},
		Stages: []scenario.Stage{{Parallelism: 1, OutputsPerInput: new(1.0)}},
	}}, 1)
	s := schedule{generator: plan.NewGenerator(plan.FindProbeProducer(0)), changes: changes, probes: probes}
	s.start(LoadPeriod{End: end})
	for now := interval; now <= end; now += interval {
		for publication, isDue := s.takeDue(now); isDue; publication, isDue = s.takeDue(now) {
			if message := publication.Record.Message; !message.IsProbe {
				times = append(times, message.ScheduledAt)
			}
		}
	}
	return times
}

func TestScheduleIsIndependentOfBlockingAndProbes(t *testing.T) {
	expected := listScheduledTimes(time.Millisecond, nil, nil)
	require.InEpsilon(t, 6000, len(expected), 0.05)
	require.Equal(t, expected, listScheduledTimes(30*time.Second, nil, []probe{{scheduledAt: time.Second}}))
}

func TestLoadBurstMultipliesTheRateOfABlockedProducer(t *testing.T) {
	var counts [3]float64
	for _, scheduledAt := range listScheduledTimes(30*time.Second, []rateChange{{10 * time.Second, 3}, {20 * time.Second, 1}}, nil) {
		counts[scheduledAt/(10*time.Second)]++
	}
	require.InEpsilonSlice(t, []float64{2000, 6000, 2000}, counts[:], 0.1)
}

func TestEachReturnPreparesItsDisk(t *testing.T) {
	const earlier, later = "the earlier content", "a later content ..."
	contents := map[scenario.Return]string{}
	for _, disk := range []scenario.Return{scenario.IntactDisk, scenario.StaleDisk, scenario.EmptyDisk, scenario.CorruptDisk} {
		node := &hostedNode{config: nodeproc.Config{DataDirectory: t.TempDir(), RollbackDirectory: t.TempDir()}}
		fs, err := faultfs.New(faultfs.Config{
			DataDirectory: node.config.DataDirectory, RollbackDirectory: node.config.RollbackDirectory, OnSynced: func([]byte) {},
		})
		require.NoError(t, err)
		path := filepath.Join(node.config.DataDirectory, "file")
		file, err := fs.Open(path)
		require.NoError(t, err)
		for _, content := range []string{earlier, later} {
			_, err = file.WriteAt([]byte(content), 0)
			require.NoError(t, errors.Join(err, file.Sync(), fs.SetConditions(faultfs.Conditions{KeepsRollback: true})))
		}
		require.NoError(t, errors.Join(file.Close(), node.prepareDisk(disk, 1)))
		if content, err := os.ReadFile(path); err == nil {
			contents[disk] = string(content)
		}
	}
	require.NotContains(t, []string{earlier, later}, contents[scenario.CorruptDisk])
	delete(contents, scenario.CorruptDisk)
	require.Equal(t, map[scenario.Return]string{scenario.IntactDisk: later, scenario.StaleDisk: earlier}, contents)
}
