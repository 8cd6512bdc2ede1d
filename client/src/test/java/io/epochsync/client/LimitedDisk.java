package io.epochsync.client;

import io.epochsync.client.store.Storage;
import io.epochsync.client.store.StorageException;
import java.io.IOException;
import java.lang.reflect.Proxy;

/** Makes a storage fail as it does without enough free space. */
final class LimitedDisk {
  /** A transaction with more calls that put or delete something fails at its commit. */
  int maxRowChanges = Integer.MAX_VALUE;

  /** The method of the storage whose calls fail, or null. */
  String failingMethodName;

  boolean failsErasure;
  private int rowChangeCount;

  Storage wrapStorage(Storage storage) {
    return (Storage)
        Proxy.newProxyInstance(
            Storage.class.getClassLoader(),
            new Class<?>[] {Storage.class},
            (proxy, method, arguments) -> {
              checkCall(method.getName());
              return method.invoke(storage, arguments);
            });
  }

  private void checkCall(String methodName) {
    if (methodName.equals(failingMethodName)) {
      throw new StorageException("disk is full", new IOException());
    } else if (methodName.equals("begin")) {
      rowChangeCount = 0;
    } else if (methodName.startsWith("put") || methodName.startsWith("delete")) {
      rowChangeCount++;
    } else if ((methodName.equals("commit") && rowChangeCount > maxRowChanges)
        || (methodName.equals("completeErasure") && failsErasure)) {
      throw new StorageException("disk is full", new IOException());
    }
  }
}
