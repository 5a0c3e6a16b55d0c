package connector

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/jackc/pgx/v5/pgconn"

	furrowv1 "furrow.example/furrow/proto/furrow/v1"
	"furrow.example/furrow/task"
)

// requireDurableCommits keeps a crash of the server from losing rows that it has confirmed.
const requireDurableCommits = "SELECT set_config('synchronous_commit', 'on', false) WHERE current_setting('synchronous_commit') = 'off'"

// refusalCodes are prefixes of the SQLSTATE of an error that a row causes: invalid data, a constraint, the check option of a
// view, a limit of size or depth, a trigger's exception, and a value for a generated column.
var refusalCodes = []string{"22", "23", "44", "54", "P0", "428C9"}

// ambiguousCodes are those with which types such as tsquery and geometry refuse a value, but which a faulty trigger or server causes too.
var ambiguousCodes = []string{"42601", "XX000"}

const (
	uniqueViolationCode = "23505"
	// sequenceLimitCode is among refusalCodes, but would apply to every later row.
	sequenceLimitCode = "2200H"
)

// postgresSink stores the id of each message in a unique column, and lets the server skip a row whose id it has. So it
// needs no position and no fencing: any instance may repeat any message at any time.
//
// Each statement commits by itself. A paused instance thus holds no lock for which its successor would wait.
type postgresSink struct {
	*instance
	settings *furrowv1.PostgresSink
	config   *pgconn.Config
	conn     *pgconn.PgConn
}

func newPostgresSink(i *instance, settings *furrowv1.PostgresSink) (sink, error) {
	config, err := newPostgresConfig(i, settings)
	if err != nil {
		return nil, err
	}
	return &postgresSink{instance: i, settings: settings, config: config}, nil
}

func (s *postgresSink) connect() (err error) {
	if s.conn != nil && !s.conn.IsClosed() {
		return nil
	}
	ctx, cancel := context.WithTimeout(s.ctx, s.timeout)
	defer cancel()
	if s.conn, err = pgconn.ConnectConfig(ctx, s.config); err != nil {
		return err
	}
	if _, err = s.execute(requireDurableCommits, nil); err != nil {
		s.close()
	}
	return err
}

// execute returns the rows of a statement as text.
func (s *postgresSink) execute(statement string, formats []int16, parameters ...[]byte) ([][][]byte, error) {
	ctx, cancel := context.WithTimeout(s.ctx, s.timeout)
	defer cancel()
	result := s.conn.ExecParams(ctx, statement, parameters, nil, formats, nil).Read()
	return result.Rows, result.Err
}

// writeMessages reads the table's definition for each batch, so that it follows any change of that.
func (s *postgresSink) writeMessages(messages []task.Message, report reportFunc) error {
	if err := s.connect(); err != nil {
		return err
	}
	table, err := s.readTable()
	if err != nil {
		return err
	}
	rows := make([]postgresRow, len(messages))
	for index, message := range messages {
		rows[index] = table.encodeRow(message)
	}
	for len(rows) > 0 {
		count := slices.IndexFunc(rows, func(row postgresRow) bool { return row.refusal == nil && !table.canShareStatement(rows[0], row) })
		if rows[0].refusal != nil || rows[0].largeValue != nil {
			count = 1
		} else if count < 0 {
			count = len(rows)
		}
		if err := s.insertRows(table, rows[:count], report); err != nil {
			return err
		}
		rows = rows[count:]
	}
	return nil
}

// insertRows halves rows that the server refuses, until it has found those that cause that.
func (s *postgresSink) insertRows(table *postgresTable, rows []postgresRow, report reportFunc) (err error) {
	insert := table.formatInsert(rows)
	if insert.statement != "" {
		_, err = s.execute(insert.statement, insert.formats, insert.parameters...)
		// A former owner may have inserted the same row at the same time, and another unique index has noticed that first.
		if len(rows) == 1 && hasErrorCode(err, uniqueViolationCode) {
			_, err = s.execute(insert.statement, insert.formats, insert.parameters...)
		}
	}
	switch {
	case err == nil:
		for index := 0; index < len(rows) && err == nil; index++ {
			err = report(rows[index].refusal)
		}
		return err
	case !s.isRefusal(err, insert):
		return fmt.Errorf("insert into %s: %w", table.name, err)
	case len(rows) == 1:
		return report(err)
	}
	if err := s.insertRows(table, rows[:len(rows)/2], report); err != nil {
		return err
	}
	return s.insertRows(table, rows[len(rows)/2:], report)
}

// isRefusal reports whether one of the rows of insert has caused err.
func (s *postgresSink) isRefusal(err error, insert postgresInsert) bool {
	if hasErrorCode(err, ambiguousCodes...) {
		_, err = s.execute(insert.conversion, insert.formats, insert.parameters...)
		return hasErrorCode(err, ambiguousCodes...)
	}
	return hasErrorCode(err, refusalCodes...) && !hasErrorCode(err, sequenceLimitCode)
}

func hasErrorCode(err error, prefixes ...string) bool {
	serverError, isServerError := errors.AsType[*pgconn.PgError](err)
	return isServerError && slices.ContainsFunc(prefixes, func(prefix string) bool { return strings.HasPrefix(serverError.Code, prefix) })
}

func (s *postgresSink) close() {
	if s.conn != nil {
		ctx, cancel := context.WithTimeout(context.Background(), time.Second)
		defer cancel()
		_ = s.conn.Close(ctx) // The socket is closed in any case.
	}
}
