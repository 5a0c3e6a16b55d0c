package wal

import (
	"testing"

	"github.com/stretchr/testify/require"

	"furrow.example/furrow/internal/platform"
)

func TestFirstHeaderOfADiskIDIsRecoveredFromItsCopy(t *testing.T) {
	spoolStream := platform.Stream{Space: platform.SpaceSpool}
	for name, prepareDisk := range map[string]func(*testing.T, *faultyFS){
		"first start": func(*testing.T, *faultyFS) {},
		"start after corruption": func(t *testing.T, disk *faultyFS) {
			store := writeThreeSegments(t, disk)
			store.Put(entryStream, 0, nil) // Damage to the last batch would count as a torn write.
			store.syncAll()
			disk.damageRecord(store, voteStream, 0)
		},
	} {
		t.Run(name, func(t *testing.T) {
			disk := newFaultyFS()
			prepareDisk(t, disk)
			store := openHarness(t, disk)
			store.syncAll()
			store.Put(spoolStream, 0, []byte("frame"))
			store.syncAll()
			disk.files[store.segments[len(store.segments)-1].file.path].damageMedium(0, []byte("damage"))

			reopened := openHarness(t, disk)
			value, _ := reopened.Get(spoolStream, 0)
			require.Equal(t, "frame", string(value))
			require.Equal(t, store.Disk(), reopened.Disk())
		})
	}
}
