#include "metadata/cluster/idempotency_table.h"

#include <gtest/gtest.h>

#include "metadata/cluster/cluster_state_machine.h"

namespace caldera {
namespace {

// `status` 0 begins the attempt.
proto::RecordAttemptRequest make_attempt(const std::string& key, const std::string& attempt,
                                         uint32_t status = 0, bool is_aware = false) {
  proto::RecordAttemptRequest request;
  request.set_key(key);
  request.set_fingerprint("fingerprint");
  request.set_attempt(attempt);
  request.set_is_aware_of_repetition(is_aware);
  if (status != 0) {
    request.mutable_response()->set_status(status);
  }
  return request;
}

TEST(IdempotencyTableTest, ScopedRetryFindsRecordFromBeforeFormatVersion5) {
  IdempotencyTable table;
  proto::RecordAttemptRequest request = make_attempt("key", "first");
  request.set_scope("a-");
  ASSERT_TRUE(table.record_attempt(request, kFormatVersion4));
  request.set_attempt("second");
  ASSERT_TRUE(table.record_attempt(request, kFormatVersion5));
  ASSERT_EQ(table.get_records().size(), 1);
  EXPECT_TRUE(table.find_record("key")->is_repeated());

  request.set_scope("b-");
  request.set_fingerprint("other");
  EXPECT_TRUE(has_error(table.record_attempt(request, kFormatVersion4), ErrorCode::kConflict));
  EXPECT_TRUE(table.record_attempt(request, kFormatVersion5));
  EXPECT_EQ(table.get_records().size(), 2);
}

TEST(IdempotencyTableTest, ScopedRequestIgnoresUnscopedRecordOfFormatVersion5) {
  IdempotencyTable table;
  ASSERT_TRUE(table.record_attempt(make_attempt("key", "first", 204), kFormatVersion5));
  proto::RecordAttemptRequest request = make_attempt("key", "second");
  request.set_scope("a-");
  ASSERT_TRUE(table.record_attempt(request, kFormatVersion5));
  EXPECT_FALSE(
      table.find_record(table.select_record_key(request, kFormatVersion5))->has_response());
}

TEST(IdempotencyTableTest, UnscopedRequestFindsRecordFromBeforeFormatVersion5) {
  IdempotencyTable table;
  proto::RecordAttemptRequest request = make_attempt("key", "first");
  ASSERT_TRUE(table.record_attempt(request, kFormatVersion4));
  ASSERT_TRUE(table.record_attempt(request, kFormatVersion5));
  request.set_fingerprint("other");
  EXPECT_TRUE(has_error(table.record_attempt(request, kFormatVersion5), ErrorCode::kConflict));
  EXPECT_EQ(table.get_records().size(), 1);
}

TEST(IdempotencyTableTest, KeepsFirstResponse) {
  IdempotencyTable table;
  ASSERT_TRUE(table.record_attempt(make_attempt("key", "first")));
  ASSERT_TRUE(table.record_attempt(make_attempt("key", "first", 204)));
  ASSERT_TRUE(table.record_attempt(make_attempt("key", "second", 409, true)));
  EXPECT_EQ(table.find_record("\nkey")->response().status(), 204);
}

TEST(IdempotencyTableTest, IgnoresResponseOfAttemptThatMissedARepetition) {
  IdempotencyTable table;
  ASSERT_TRUE(table.record_attempt(make_attempt("key", "first")));
  ASSERT_TRUE(table.record_attempt(make_attempt("key", "second")));
  ASSERT_TRUE(table.record_attempt(make_attempt("key", "first", 409)));
  EXPECT_FALSE(table.find_record("\nkey")->has_response());
  ASSERT_TRUE(table.record_attempt(make_attempt("key", "first", 204, true)));
  EXPECT_EQ(table.find_record("\nkey")->response().status(), 204);
  EXPECT_EQ(table.find_record("\nkey")->first_attempt(), "first");
}

TEST(IdempotencyTableTest, RejectsOtherFingerprintAndOversizedRecord) {
  IdempotencyTable table;
  ASSERT_TRUE(table.record_attempt(make_attempt("key", "first")));
  proto::RecordAttemptRequest request = make_attempt("key", "second");
  request.set_fingerprint("other");
  EXPECT_TRUE(has_error(table.record_attempt(request), ErrorCode::kConflict));
  EXPECT_FALSE(table.find_record("\nkey")->is_repeated());
  EXPECT_TRUE(has_error(table.record_attempt(make_attempt(std::string(5000, 'k'), "first")),
                        ErrorCode::kInvalidArgument));
  EXPECT_EQ(table.get_records().size(), 1);
}

TEST(IdempotencyTableTest, CheckpointKeepsRecordsAndEvictionOrder) {
  uint64_t index = 0;
  const auto add_key = [&](ClusterStateMachine& machine, size_t number) {
    proto::ClusterCommand command;
    *command.mutable_record_attempt() = make_attempt(std::to_string(number), "first", 204);
    machine.apply(++index, encode_cluster_command(command));
  };
  ClusterStateMachine original;
  proto::ClusterCommand bootstrap;
  bootstrap.mutable_bootstrap()->set_cluster_uuid("id");
  bootstrap.mutable_bootstrap()->set_shard_count(1);
  original.apply(++index, encode_cluster_command(bootstrap));
  for (size_t number = 0; number <= IdempotencyTable::kMaxRecordCount; ++number) {
    add_key(original, number);
  }

  ClusterStateMachine restored;
  const auto checkpoint = original.capture_checkpoint();
  const auto restorer = restored.begin_restore();
  while (const std::optional<std::string> piece = checkpoint->read_piece()) {
    ASSERT_TRUE(restorer->add_piece(*piece));
  }
  ASSERT_TRUE(restorer->finish());
  add_key(restored, IdempotencyTable::kMaxRecordCount + 1);

  const IdempotencyTable& table = restored.get_state().idempotency_keys;
  EXPECT_EQ(table.get_records().size(), IdempotencyTable::kMaxRecordCount);
  EXPECT_EQ(table.find_record("1"), nullptr);
  ASSERT_NE(table.find_record("2"), nullptr);
  EXPECT_EQ(table.find_record("2")->key(), "2");
  EXPECT_EQ(table.find_record("2")->response().status(), 204);
}

}  // namespace
}  // namespace caldera
