#include "metadata/shard/owner_index.h"

#include <algorithm>

#include "base/assert.h"
#include "metadata/shard/dense_vector.h"

namespace caldera {
namespace {

constexpr size_t kMaxPageSize = 256;

uint32_t get_low_sequence(ObjectId object) { return static_cast<uint32_t>(object.sequence); }

ObjectId clear_low_sequence(ObjectId object) {
  return {object.session, object.sequence - get_low_sequence(object)};
}

// Returns the only page that can hold `object`, or the end of `pages`.
auto find_page(auto& pages, ObjectId object) {
  const auto next = pages.upper_bound(object);
  const bool has_page =
      next != pages.begin() && std::prev(next)->first >= clear_low_sequence(object);
  return has_page ? std::prev(next) : pages.end();
}

// Returns the first element that is not below `object`.
auto find_element(auto& elements, ObjectId object) {
  return std::ranges::lower_bound(elements, get_low_sequence(object), {},
                                  [](const auto& element) { return element.low_sequence; });
}

}  // namespace

const ObjectOwner* OwnerIndex::find(ObjectId object) const {
  const auto page = find_page(pages_, object);
  if (page == pages_.end()) {
    return nullptr;
  }
  const auto element = find_element(page->second, object);
  return element != page->second.end() && element->low_sequence == get_low_sequence(object)
             ? &slots_[element->slot_index].owner
             : nullptr;
}

void OwnerIndex::insert(ObjectId object, ObjectOwner owner) {
  const ObjectId base = clear_low_sequence(object);
  const auto page = find_page(pages_, object);
  std::vector<Element>& elements = page == pages_.end() ? pages_[base] : page->second;
  insert_densely(elements, find_element(elements, object),
                 {get_low_sequence(object), acquire_slot(owner)});
  ++size_;
  if (elements.size() > kMaxPageSize) {
    const auto middle = elements.begin() + kMaxPageSize / 2;
    pages_[{base.session, base.sequence + middle->low_sequence}].assign(middle, elements.end());
    elements.erase(middle, elements.end());
    trim_capacity(elements);
  }
}

void OwnerIndex::erase(ObjectId object) {
  const auto page = find_page(pages_, object);
  CALDERA_ASSERT(page != pages_.end());
  std::vector<Element>& elements = page->second;
  const auto element = find_element(elements, object);
  CALDERA_ASSERT(element != elements.end() && element->low_sequence == get_low_sequence(object));
  release_slot(element->slot_index);
  elements.erase(element);
  trim_capacity(elements);
  --size_;
  if (elements.empty()) {
    pages_.erase(page);
  }
}

uint32_t OwnerIndex::acquire_slot(ObjectOwner owner) {
  const auto [position, is_new] = slot_indexes_.try_emplace(owner, slots_.size());
  if (is_new && free_slot_indexes_.empty()) {
    slots_.push_back({owner});
  } else if (is_new) {
    position->second = free_slot_indexes_.back();
    free_slot_indexes_.pop_back();
    slots_[position->second].owner = owner;
  }
  ++slots_[position->second].object_count;
  return position->second;
}

void OwnerIndex::release_slot(uint32_t slot_index) {
  if (--slots_[slot_index].object_count == 0) {
    slot_indexes_.erase(slots_[slot_index].owner);
    free_slot_indexes_.push_back(slot_index);
  }
}

}  // namespace caldera
