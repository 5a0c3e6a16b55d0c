package e2e

import (
	"bytes"
	"fmt"
	"image"
	"image/color"
	"image/draw"
	"image/jpeg"
	"os"
	"regexp"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"furrow.example/furrow/internal/testing/servers"
)

const (
	surveyRoundCount, framesPerRound = 5, 4
	// A round of the flight lasts 24 minutes of event time, and spans three windows of the map.
	frameInterval, mapWindowSize = 6 * time.Minute, 10 * time.Minute
	// The test sends a round at once, so its lateness covers one.
	surveyLimits = "allowed_lateness: 25m, idle_timeout: 2s"
)

// surveyFrame is what the test has captured.
type surveyFrame struct {
	drone, name             string
	time                    time.Time
	plantCount, east, north int
}

var (
	surveyDrones = []string{"node6", "node7"}
	droneLabels  = map[string]string{"class": "drone"}
)

// surveyFixture runs examples/dronesurvey on five nodes and two drones.
type surveyFixture struct {
	*cluster
	database  *servers.Postgres
	publisher *servers.Client
	// frames holds those of this flight.
	frames []surveyFrame
}

func startSurvey(t *testing.T) *surveyFixture {
	broker := servers.StartMosquitto(t)
	s := &surveyFixture{cluster: startCluster(t, 7), database: servers.StartPostgres(t), publisher: broker.Connect()}
	for _, drone := range surveyDrones {
		require.NoError(t, os.MkdirAll(s.getPath("camera/"+drone), 0o700))
		s.restartVehicle(drone, vehicleConfig{Labels: droneLabels})
	}
	require.NoError(t, os.CopyFS(s.getPath("example"), os.DirFS("../../examples/dronesurvey")))
	s.database.Execute(s.readFile("example/schema.sql"))
	s.writeFile("example/pipeline.yaml", strings.NewReplacer(
		"/var/lib/camera", fmt.Sprintf("%q", s.getPath("camera/{node}")), "mqtt://survey@base:1883", broker.URL, "postgres://survey@office/farm", s.database.URL,
		"tolerance: 2s", "tolerance: 2s, "+surveyLimits, "size: 10m", "size: 10m, idle_timeout: 2s",
	).Replace(s.readFile("example/pipeline.yaml")))
	require.NotRegexp(t, "@base|@office|/var/lib", s.readFile("example/pipeline.yaml"))
	s.runCommand(servers.Password, "secret", "set", "database")
	s.runCommand(servers.Password, "secret", "set", "broker")
	return s
}

// drawFrame returns a JPEG of soil with plantCount green squares.
func drawFrame(t *testing.T, plantCount int) []byte {
	frame := image.NewRGBA(image.Rect(0, 0, 128, 128))
	draw.Draw(frame, frame.Bounds(), image.NewUniform(color.RGBA{R: 120, G: 90, B: 70, A: 255}), image.Point{}, draw.Src)
	for index := range plantCount {
		plant := image.Rect(0, 0, 16, 16).Add(image.Pt(index%4*32, index/4*32))
		draw.Draw(frame, plant, image.NewUniform(color.RGBA{R: 50, G: 150, B: 40, A: 255}), image.Point{}, draw.Src)
	}
	var encoded bytes.Buffer
	require.NoError(t, jpeg.Encode(&encoded, frame, nil))
	return encoded.Bytes()
}

// captureFrame reports positions around the frame's time, out of order. Only the last one before it is right.
func (s *surveyFixture) captureFrame(frame surveyFrame, east any) {
	for _, seconds := range []int64{1, -1, -2} {
		reportedEast := any(-999)
		if seconds == -1 {
			reportedEast = east
		}
		s.publisher.Publish("fleet/"+frame.drone+"/position", fmt.Sprintf(`{"time": %d, "east_m": %v, "north_m": %d}`, frame.time.Unix()+seconds, reportedEast, frame.north))
	}
	path := s.writeFile("camera/"+frame.drone+"/.incomplete", string(drawFrame(s.t, frame.plantCount)))
	require.NoError(s.t, os.Chtimes(path, frame.time, frame.time))
	require.NoError(s.t, os.Rename(path, s.getPath("camera/"+frame.drone+"/"+frame.name)))
}

func getFrameTime(number int) time.Time {
	return time.Date(2020, 5, 4, 12, 0, 0, 0, time.UTC).Add(time.Duration(number) * frameInterval)
}

// captureFrames lets each drone take the frames of a round, last first.
func (s *surveyFixture) captureFrames(round int) {
	for droneIndex, drone := range surveyDrones {
		for number := (round+1)*framesPerRound - 1; number >= round*framesPerRound; number-- {
			frame := surveyFrame{drone, fmt.Sprintf("%04d.jpg", number), getFrameTime(number), (7*number + 5*droneIndex) % 17, 4 * number, 10 * droneIndex * (round % 2)}
			s.captureFrame(frame, frame.east)
			s.frames = append(s.frames, frame)
		}
	}
}

func (s *surveyFixture) countFiles(drone string) int {
	entries, err := os.ReadDir(s.getPath("camera/" + drone))
	require.NoError(s.t, err)
	return len(entries)
}

func (s *surveyFixture) waitForUpload(drones ...string) {
	s.t.Helper()
	s.waitUntil("the frames are deleted", func() bool {
		return !slices.ContainsFunc(drones, func(drone string) bool { return s.countFiles(drone) > 0 })
	})
}

// fly submits the pipeline, calls injectFaults for each round but the first, and returns the rows and the maps.
func (s *surveyFixture) fly(injectFaults func(round int)) (rows, maps []string) {
	s.runCommand("", "pipeline", "submit", "example/pipeline.yaml")
	s.waitUntil("the source has subscribed", func() bool { // The session of an earlier pipeline still subscribes too.
		s.publisher.Publish("fleet/test/position", "{}")
		return findTask(s.listTasks("survey"), "positions").OutputCount > 0
	})
	s.frames = nil
	s.captureFrame(surveyFrame{drone: "node6", name: "no-fix.jpg", time: getFrameTime(-1)}, `"NaN"`) // Its position must not stop the map.
	s.captureFrames(0)
	s.waitForUpload(surveyDrones...)
	for round := 1; round < surveyRoundCount; round++ {
		injectFaults(round)
	}
	s.waitForUpload(surveyDrones...)
	s.publisher.Publish("fleet/test/position", fmt.Sprintf(`{"time": %d}`, getFrameTime(100).Unix())) // It closes all windows.

	var expectedRows []string
	for _, frame := range s.frames {
		expectedRows = append(expectedRows, fmt.Sprintf("%s|%s|%d|%d|%d|%d", frame.drone, frame.name, frame.time.Unix(), frame.east, frame.north, frame.plantCount))
	}
	s.waitUntil("each frame has a row", func() bool { return len(s.database.Execute("SELECT frame FROM yields")) >= len(expectedRows) })
	require.ElementsMatch(s.t, expectedRows, s.database.Execute("SELECT vehicle, frame, extract(epoch FROM capture_time)::bigint, east_m, north_m, plant_count FROM yields"))
	maps = s.requireMaps()
	rows = s.database.Execute("SELECT vehicle, frame, east_m, north_m, plant_count, yield_g, error FROM yields ORDER BY 1, 2")
	s.runCommand("", "pipeline", "delete", "survey")
	s.database.Execute("TRUNCATE yields")
	return rows, maps
}

// requireMaps expects one map for each window, with the plots and yields that the database computes from the rows.
func (s *surveyFixture) requireMaps() []string {
	expected := s.database.Execute(fmt.Sprintf(`SELECT to_char(start AT TIME ZONE 'UTC', 'YYYY-MM-DD HH24:MI') || string_agg(format(' %%s,%%s=%%s', x, -y, grams), '' ORDER BY x, y)
		FROM (SELECT to_timestamp(floor(extract(epoch FROM capture_time) / %[1]d) * %[1]d) AS start, floor(east_m / 10)::int AS x, floor(north_m / 10)::int AS y,
			round(avg(yield_g), 1) AS grams FROM yields GROUP BY 1, 2, 3) AS plots GROUP BY start ORDER BY start`, int(mapWindowSize.Seconds())))
	require.Len(s.t, expected, 12)
	consume := []string{"consume", "survey", "--stage", "yield_map", "--consumer", "map"}
	maps := strings.Split(strings.TrimSpace(s.runCommand("", append(consume, "--count", fmt.Sprint(len(expected)))...)+s.runCommand("", consume...)), "\n")
	var actual []string
	for _, drawn := range maps {
		text := regexp.MustCompile(`<title>(.*?) UTC`).FindStringSubmatch(drawn)[1]
		for _, plot := range regexp.MustCompile(`<rect x="(.*?)" y="(.*?)".*?<title>(.*?) g`).FindAllStringSubmatch(drawn, -1) {
			text += fmt.Sprintf(" %s,%s=%s", plot[1], plot[2], plot[3])
		}
		actual = append(actual, text)
	}
	require.Equal(s.t, expected, actual)
	return maps
}

// rescaleOperators updates the parallelism of the join and of the window.
func (s *surveyFixture) rescaleOperators() {
	s.writeFile("example/rescaled.yaml", strings.NewReplacer("    join:", "    parallelism: 3\n    join:", "    window:", "    parallelism: 2\n    window:").Replace(s.readFile("example/pipeline.yaml")))
	s.runCommand("", "pipeline", "update", "example/rescaled.yaml")
}

// killOwner waits until the stage's owner is no drone, and restarts that node after the failover.
func (s *surveyFixture) killOwner(stage string) {
	var owner string
	s.waitUntil(stage+" runs on the ground", func() bool {
		tasks := s.listTasks("survey")
		task := findTask(tasks, stage)
		if owner = task.Node; slices.Contains(surveyDrones, owner) {
			_, _ = s.tryCommand("", "task", "move", "survey", stage, "--to", "node1")
		}
		return task.State == "running" && !slices.Contains(surveyDrones, owner) &&
			!slices.ContainsFunc(tasks, func(task taskStatus) bool { return task.IsUnderReplicated })
	})
	s.signalNodes(syscall.SIGKILL, owner)
	s.waitUntil(stage+" has failed over", func() bool {
		task := findTask(s.listTasks("survey"), stage)
		return task.State == "running" && task.Node != owner
	})
	s.restartNode(owner)
}

// waitForDetections waits until a drone that is out of range has spooled count results.
func (s *surveyFixture) waitForDetections(drone string, count int) {
	s.waitUntil(fmt.Sprint(drone, " has processed ", count, " frames by itself"), func() bool {
		type spool struct {
			Stage        string `json:"stage"`
			MessageCount int    `json:"message_count"`
		}
		spools := queryJSON[struct{ Spools []spool }](s.cluster, "spool", "list", "--address", s.findNode(drone).APIAddress).Spools
		return slices.Contains(spools, spool{"detect@outputs", count})
	})
}

func TestDroneSurveyGivesTheSameRowsUnderFaults(t *testing.T) {
	t.Parallel()
	s := startSurvey(t)
	expectedRows, expectedMaps := s.fly(func(round int) {
		s.captureFrames(round)
		s.waitForUpload(surveyDrones...)
	})
	rows, maps := s.fly(func(round int) {
		switch round {
		case 1:
			s.signalNodes(leaveRangeSignal, "node6")
			s.captureFrames(round)
			s.killOwner("positions")
			s.waitForDetections("node6", framesPerRound)
			s.waitForUpload("node7")
		case 2:
			s.captureFrames(round)
			s.restartVehicle("node6", vehicleConfig{Labels: droneLabels, IsOutOfRange: true})
			s.killOwner("aggregate")
			s.waitForDetections("node6", 2*framesPerRound)
			require.Equal(t, 2*framesPerRound, s.countFiles("node6"), "a frame was deleted while only its drone had the result")
			s.waitForUpload("node7")
		case 3:
			s.captureFrames(round)
			s.waitForUpload("node7") // The others are now 72 minutes ahead of what node6 has uploaded.
			s.waitUntil("the status names the drone", func() bool {
				return strings.Contains(s.runCommand("", "pipeline", "status", "survey"), "held by the silent node node6 (stage detect)")
			})
			s.rescaleOperators()
			s.signalNodes(leaveRangeSignal, "node7")
			s.signalNodes(returnSignal, "node6")
			s.killOwner("database")
		default:
			s.captureFrames(round)
			s.signalNodes(leaveRangeSignal, "node6") // Its upload is incomplete.
			s.restartVehicle("node7", vehicleConfig{Labels: droneLabels})
			s.killOwner("detect")
			s.signalNodes(returnSignal, "node6")
			s.killOwner("yield_map")
		}
	})
	require.Equal(t, expectedRows, rows)
	require.Equal(t, expectedMaps, maps)
}
