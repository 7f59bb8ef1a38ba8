package io.stategrid.fix;

import io.stategrid.Grid;
import io.stategrid.Processor;
import io.stategrid.UpdateResult;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Proxy;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;

/** Runs in place of each update of a member. An asynchronous update becomes a blocking one. */
interface UpdateInterceptor {
  UpdateResult<?> interceptUpdate(String processorName, Callable<UpdateResult<?>> update)
      throws Exception;

  default Grid createMember(Grid grid) {
    return (Grid)
        Proxy.newProxyInstance(
            Grid.class.getClassLoader(),
            new Class<?>[] {Grid.class},
            (_, method, arguments) -> {
              try {
                return switch (method.getName()) {
                  case "update" -> runUpdate(grid, arguments);
                  case "updateAsync" ->
                      CompletableFuture.completedFuture(runUpdate(grid, arguments));
                  default -> method.invoke(grid, arguments);
                };
              } catch (InvocationTargetException exception) {
                throw exception.getCause();
              }
            });
  }

  @SuppressWarnings("unchecked") // The arguments are those of a call with this processor.
  private UpdateResult<?> runUpdate(Grid grid, Object[] arguments) throws Exception {
    var processor = (Processor<Object, ?>) arguments[0];
    return interceptUpdate(
        processor.getName(), () -> grid.update(processor, (Long) arguments[1], arguments[2]));
  }
}
