// Modifies vectors that hold most of a shard's memory, with less unused capacity than doubling.
#pragma once

#include <vector>

namespace caldera {

// Grows the capacity by an eighth if it is exhausted.
template <typename T>
void insert_densely(std::vector<T>& elements, typename std::vector<T>::const_iterator position,
                    const T& element) {
  const auto index = position - elements.cbegin();
  if (elements.size() == elements.capacity()) {
    elements.reserve(elements.size() + elements.size() / 8 + 1);
  }
  elements.insert(elements.begin() + index, element);
}

// Frees the unused capacity once it exceeds a quarter.
template <typename T>
void trim_capacity(std::vector<T>& elements) {
  if (elements.size() < elements.capacity() - elements.capacity() / 4) {
    elements.shrink_to_fit();
  }
}

}  // namespace caldera
