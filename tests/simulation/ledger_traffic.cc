#include "simulation/ledger_traffic.h"

#include <memory>

#include "protocol/shard_methods.h"
#include "protocol/storage_methods.h"
#include "simulation/stripe_references.h"

namespace caldera::simulation {
namespace {

// Ends the write when the response has arrived, or when its connection has ended.
struct PendingWrite {
  ~PendingWrite() { ledger.end_write(cells, is_durable); }

  CellLedger& ledger;
  CellLedger::CellList cells;
  bool is_durable = false;
};

ResponseObserver observe_write(CellLedger& ledger, CellLedger::CellList cells) {
  return [write = std::make_unique<PendingWrite>(ledger, std::move(cells))](
             const Result<std::string_view>& body) { write->is_durable = body.has_value(); };
}

ResponseObserver observe_append(CellLedger& ledger, const Request& request) {
  AppendMessage append;
  parse_append_message(to_bytes(request.body), append).value();
  CellLedger::CellList cells;
  std::string_view data = request.payload;
  for (const AppendExtent& extent : append.extents) {
    std::ranges::copy(ledger.begin_append(request.host, extent.fragment, extent.offset,
                                          data.substr(0, extent.length)),
                      std::back_inserter(cells));
    data.remove_prefix(extent.length);
  }
  return observe_write(ledger, std::move(cells));
}

void record_garbage(CellLedger& ledger, std::string_view records) {
  const auto fragments = parse_records<FragmentId>(records);
  for (const FragmentId& fragment : fragments.value()) {
    ledger.record_garbage(fragment);
  }
}

template <typename Response, typename Function>
ResponseObserver observe_success(Function function) {
  return [function = std::move(function)](const Result<std::string_view>& body) {
    if (body) {
      function(parse_message<Response>(*body));
    }
  };
}

ResponseObserver observe_references(CellLedger& ledger, const Request& request) {
  std::vector<StripeReference> references = list_stripe_references(request);
  if (references.empty()) {
    return {};
  }
  return
      [&ledger, references = std::move(references),
       is_commit = request.method_id == methods::kCommit.id](const Result<std::string_view>& body) {
        if (!body) {
          return;
        }
        const auto response = parse_commit_response(is_commit ? *body : "");
        for (const auto& [shard, stripe, length, commit_index] : references) {
          if (!is_commit || response.outcomes(commit_index) == proto::CommitResponse::APPLIED) {
            for (uint32_t index = 0; index < kFragmentCount; ++index) {
              ledger.record_reference(stripe.get_fragment_id(shard, index), length);
            }
          }
        }
      };
}

}  // namespace

ResponseObserver record_in_ledger(CellLedger& ledger, const Request& request) {
  switch (request.method_id) {
    case methods::kAppend.id:
      return observe_append(ledger, request);
    case methods::kPut.id: {
      const auto put = parse_message<proto::PutRequest>(request.body);
      return observe_write(
          ledger, ledger.begin_put(request.host, load_record<FragmentId>(to_bytes(put.fragment())),
                                   put.fragment_seed(), request.payload));
    }
    case methods::kDelete.id:
      record_garbage(ledger, parse_message<proto::DeleteRequest>(request.body).fragments());
      return {};
    case methods::kFindGarbage.id:
      return observe_success<proto::FindGarbageResponse>([&ledger](const auto& response) {
        record_garbage(ledger, response.garbage_fragments());
      });
    // It resolves the edits whose responses were lost.
    case methods::kListReferences.id:
      return observe_success<proto::ListReferencesResponse>([&ledger](const auto& response) {
        const auto references = parse_records<FragmentLength>(response.fragments());
        for (const auto& [fragment, length] : references.value()) {
          ledger.record_reference(fragment, length);
        }
      });
    default:
      return observe_references(ledger, request);
  }
}

}  // namespace caldera::simulation
