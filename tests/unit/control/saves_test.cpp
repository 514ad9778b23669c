#include "control/saves.hpp"

#include <gtest/gtest.h>

#include <map>

#include "base/codec.hpp"

namespace adhex::control {
namespace {

constexpr JobId id = 7;
using Table = std::map<std::string, Bytes>;

/// Returns the bytes that it wrote.
std::size_t commit(const Change& change, Table& table) {
  std::size_t bytes = 0;
  for (const std::string& key : change.erases) table.erase(key);
  for (const Record& put : change.puts) bytes += (table[put.key] = put.value).size();
  return bytes;
}

/// As a new leader does.
Progress load(const Table& table, RecordedSaves& saves) {
  Progress progress;
  for (const auto& [key, value] : table) {
    progress = key.starts_with(keys::save) ? saves.load_difference({key, value})
                                           : saves.load_whole({key, value});
  }
  return progress;
}

std::size_t bytes_written_by_a_fit_of(int iterations) {
  Table table;
  RecordedSaves saves;
  Progress progress;
  std::size_t bytes = 0;
  for (int number = 0; number < iterations; ++number) {
    const double loss = 1.0 / (number + 3);
    progress.history.push_back({number, number, loss, {loss / 3, loss / 7}, loss / 11, loss / 13});
    progress.state = encode(progress.history);
    Change change;
    saves.record(to_record(keys::of(keys::progress, id), progress), change);
    bytes += commit(change, table);
    if (number % 97 == 0) {
      saves = {};
      EXPECT_EQ(encode(load(table, saves)).view(), encode(progress).view());
    }
  }
  Change end;
  saves.erase(id, end);
  commit(end, table);
  EXPECT_TRUE(table.empty());
  return bytes;
}

TEST(Saves, ALongFitsSavesAreReadBackAndTakeRoomInProportion) {
  EXPECT_LT(bytes_written_by_a_fit_of(800), 6 * bytes_written_by_a_fit_of(200));
}

TEST(Saves, OneWithManyBeatsLeftOverIsReadBack) {
  Table table;
  RecordedSaves saves;
  Progress progress{.state = Bytes::copy(std::string(9 << 20, 'x'))};
  for (progress.save = 1; progress.save <= 2; ++progress.save) {
    Change change;
    saves.record(to_record(keys::of(keys::progress, id), progress), change);
    commit(change, table);
  }
  saves = {};
  EXPECT_EQ(load(table, saves).save, 2U);
}

}  // namespace
}  // namespace adhex::control
