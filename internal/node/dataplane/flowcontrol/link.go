package flowcontrol

const (
	// fastBytesPerSecond is the slowest link that the sizes of windows and messages suit unchanged.
	fastBytesPerSecond = 1 << 20
	// minBytesPerSecond keeps a size above the overhead of its messages, whatever the measurement says.
	minBytesPerSecond = fastBytesPerSecond / 32
)

// ScaleToLink shrinks byteCount, the size of a window or of a message, for a slow link. Its queue then takes no longer than
// on a link of fastBytesPerSecond. A linkBytesPerSecond of 0 means that the link is fast.
func ScaleToLink[Size int | int64](byteCount Size, linkBytesPerSecond int64) Size {
	if linkBytesPerSecond == 0 || linkBytesPerSecond >= fastBytesPerSecond {
		return byteCount
	}
	return Size(int64(byteCount) * max(linkBytesPerSecond, minBytesPerSecond) / fastBytesPerSecond)
}
